#include "client/outputs/output_file.h"

#include <fcntl.h>

namespace ferry {

bool OutputFile::is_later(const Hallmark& hallmark) const {
  const std::optional<WriterRank> rank = hallmark.rank();
  return rank && rank->is_after(target_.writer.rank);
}

bool OutputFile::may_replace(const Hallmark& hallmark) const {
  return !target_.writer.replaces_only_own_files || hallmark.is_of(target_.writer.artist);
}

void OutputFile::forbid() const {
  throw ForbiddenFile(
      "{}: this file is not from a sequence of {}'s, so only an operator's may replace it; write "
      "to another path, or have the file moved away",
      target_.path, target_.writer.artist);
}

void OutputFile::inspect() const {
  check_is_plain_path(target_.path);
  place_.inspect(target_.path);
  if (!target_.writer.replaces_only_own_files) return;
  place_.read(target_.path, [&](const OutputPlace::Found& found) {
    if (!may_replace({found, target_.path})) forbid();
  });
}

OutputFile::State OutputFile::look() const {
  State state = State::kDue;
  bool takes_its_rank = false;
  place_.settle(target_.path);
  place_.read(target_.path, [&](const OutputPlace::Found& found) {
    const Hallmark hallmark(found, target_.path);
    if (!may_replace(hallmark)) forbid();
    if (is_later(hallmark)) {
      state = State::kLater;
      return;
    }
    const WriterRank rank = hallmark.rank().value_or(WriterRank{});
    takes_its_rank = target_.abandoned > (rank.farm == target_.writer.rank.farm ? rank.number : 0);
    if ((!takes_its_rank || hallmark.can_be_sealed_again()) && hallmark.shows(target_.recipe))
      state = State::kUnchanged;
  });
  if (state == State::kUnchanged && takes_its_rank)
    write(std::bind_front(&OutputFile::copy_present_file, this), [] {});
  return state;
}

// The copy is what is checked, since the file may change at any time.
void OutputFile::copy_present_file(const std::filesystem::path& draft) const {
  constexpr uint64_t kPieceBytes = 4 * kMegabyte;
  File copy = File::create(draft);
  std::string label;
  place_.read(target_.path, [&](const OutputPlace::Found& found) {
    label = found.label;
    Bytes piece;
    for (uint64_t offset = 0; found.bytes && offset < found.bytes->size; offset += piece.size()) {
      piece.resize(std::min(kPieceBytes, found.bytes->size - offset));
      found.bytes->read(offset, piece);
      copy.append(piece);
    }
  });
  const OutputPlace::Found copied{ReadableBytes::of(copy), label};
  if (!Hallmark(copied, target_.path).shows(target_.recipe))
    throw Failure("{}: it was changed as it was read", target_.path);
}

void OutputFile::write(const Make& make, const std::function<void()>& confirm) const {
  const auto make_and_seal = [&](const std::filesystem::path& draft) {
    make(draft);
    File file(draft, ::open(draft.c_str(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (file.descriptor() < 0) throw Failure("{}: another writer has removed it", draft.string());
    return Hallmark::seal(file, target_);
  };
  const auto may_go_on = [&](const OutputPlace::Found* found) {
    if (found != nullptr) {
      const Hallmark hallmark(*found, target_.path);
      if (!may_replace(hallmark)) forbid();
      if (is_later(hallmark)) return false;
    }
    confirm();
    return true;
  };
  const auto is_earlier = [path = target_.path,
                           own = target_.writer.rank](const OutputPlace::Found& found) {
    const std::optional<WriterRank> rank = Hallmark(found, path).rank();
    return rank && own.is_after(*rank);
  };
  place_.put(target_.path,
             {make_and_seal, may_go_on, target_.abandoned != 0, target_.doubted_for, is_earlier});
}

}  // namespace ferry

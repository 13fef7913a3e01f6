#include "coordinator/sequences/frame_digests.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace ferry {
namespace {

// An animated source adds one frame at a time, and each has its record written again.
constexpr size_t kDigestsInARecord = 256;

std::string digests_key(uint32_t sequence, size_t first) {
  return fmt::format("{}{:010}/{:06}", FrameDigests::kPrefix, sequence, first);
}

}  // namespace

std::vector<uint64_t> FrameDigests::of(const pb::SubmitRequest& request, uint32_t end) {
  const auto digest = [scene = hash_text(request.scene())](const std::string& shot) {
    return hash_of(scene, hash_text(shot));
  };
  const pb::SequenceOrder& order = request.sequence();
  std::vector<uint64_t> digests(end - order.first(), digest(request.shot()));
  std::ranges::transform(order.shots(), digests.begin(), digest);
  return digests;
}

std::optional<uint64_t> FrameDigests::at(uint32_t place) const {
  if (place >= digests_.size() || digests_[place] == 0) return std::nullopt;
  return digests_[place];
}

void FrameDigests::load(uint32_t first, std::span<const uint64_t> digests) {
  digests_.resize(std::max(digests_.size(), first + digests.size()));
  std::ranges::copy(digests, digests_.begin() + first);
}

void FrameDigests::record(uint32_t sequence, uint32_t first, std::span<const uint64_t> digests,
                          Election::Writes& writes) {
  load(first, digests);
  restate(sequence, first, digests.size(), writes);
}

void FrameDigests::restate(uint32_t sequence, uint32_t first, size_t count,
                           Election::Writes& writes) const {
  const size_t end = std::min(first + count, size());
  for (size_t start = first - first % kDigestsInARecord; start < end; start += kDigestsInARecord) {
    const auto run =
        std::span(digests_).subspan(start, std::min(kDigestsInARecord, size() - start));
    pb::DigestRecord record;
    record.set_sequence(sequence);
    record.set_first(static_cast<uint32_t>(start));
    record.mutable_digests()->Add(run.begin(), run.end());
    writes[digests_key(sequence, start)] = record.SerializeAsString();
  }
}

void FrameDigests::erase_records(uint32_t sequence, History& history) const {
  for (size_t start = 0; start < size(); start += kDigestsInARecord)
    history.write({{digests_key(sequence, start), std::nullopt}});
}

}  // namespace ferry

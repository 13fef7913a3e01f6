// The part of Session that goes back to other shots: snapshots, and what earlier sessions left
// unsaved.

#include "live/session.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// A snapshot is never mixed again, so it keeps only what it shows.
Session::Print flattened(Screen::Layer layer, const Mix& mix) {
  if (layer.picture) layer.picture = std::make_shared<const Picture>(layer.picture->remixed(mix));
  return {std::move(layer), mix};
}

}  // namespace

void Session::take_snapshot() {
  const std::lock_guard lock(mutex_);
  if (max(screen_.frame().edit, screen_.region().edit) != edit_)
    throw BadInput("the picture of the last change has yet to come");
  if (snapshots_.size() >= kMostSnapshots)
    throw BadInput("there may be {} snapshots; remove one first", kMostSnapshots);
  const Mix mix = screen_.mix();
  snapshots_.emplace(++last_snapshot_, Snapshot{copy_, flattened(screen_.frame(), mix),
                                                flattened(screen_.region(), mix), typed_edits_});
  announce();
}

void Session::restore_snapshot(uint32_t id) {
  const std::lock_guard lock(mutex_);
  WorkingCopy restored = snapshot(id).copy;
  restored.take_layout_of(saved_);
  adopt_undoably(std::move(restored), "");
  taken_offer_.clear();
  if (snapshot(id).typed_edits != typed_edits_) warn_of_typed_edits("the snapshot");
}

void Session::warn_of_typed_edits(std::string_view shot) {
  if (!is_unsaved_) return;
  warn_of(fmt::format(
      "{} is from before your last edits in the file; Undo brings those back, and they are kept "
      "in {}",
      shot, unsaved_.rescue(saved_.text()).string()));
  announce();
}

void Session::drop_snapshot(uint32_t id) {
  const std::lock_guard lock(mutex_);
  if (!snapshots_.contains(id)) return;
  dropped_.push_back({snapshots_.extract(id), history_.depth()});
  if (dropped_.size() > kMostSnapshots) dropped_.pop_front();
  gesture_.clear();
  announce();
}

void Session::take_offer(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto offer = std::ranges::find(offers_, fs::path(name), &fs::path::filename);
  if (offer == offers_.end()) throw BadInput("there is no offer of {:.80}", name);
  const fs::path file = *offer;
  adopt_text(std::string(text_of(read_file(file))));
  offers_.erase(offer);
  taken_offer_ = file;
  announce();
  std::error_code ignored;
  if (fs::last_write_time(options_.file, ignored) > fs::last_write_time(file, ignored))
    warn_of_typed_edits(name);
}

void Session::decline_offer(const std::string& name) {
  const std::lock_guard lock(mutex_);
  std::erase_if(offers_, [&](const fs::path& offer) { return offer.filename() == name; });
  announce();
}

const Session::Snapshot& Session::snapshot(uint32_t id) const {
  const auto found = snapshots_.find(id);
  if (found == snapshots_.end()) throw BadInput("there is no snapshot {}", id);
  return found->second;
}

}  // namespace ferry

#include "worker/storage/image_writer.h"

namespace ferry {
namespace {

constexpr uint64_t kMostPackBytes = 2 * kMegabyte;
constexpr Duration kFirstPause = 50ms;

}  // namespace

ImageWriter::ImageWriter(const WorkerContext& context, StoreLink& store, TileStore& tiles,
                         std::function<void(JobId, bool)> on_stored)
    : context_(context), store_(store), tiles_(tiles), on_stored_(std::move(on_stored)) {
  tiles.watch([this](const TileStateName& name) {
    const auto image = images_.find(name.job);
    if (image != images_.end() && name.samples == image->second.samples &&
        image->second.unfinished.erase(name.tile) > 0)
      want(name.job, image->second, name.tile);
  });
}

void ImageWriter::apply(const pb::JobPlan& plan) {
  if (!images_.contains(plan.job()) &&
      std::ranges::none_of(plan.tiles(), &pb::TilePlan::is_to_store))
    return;
  Image& image = images_[plan.job()];
  image.samples = plan.samples();
  std::set<uint32_t> was_taken;
  if (!plan.amends_tiles()) {
    image.unfinished.clear();
    image.ready.clear();
    was_taken.swap(image.taken);
  }
  for (const pb::TilePlan& tile : plan.tiles()) {
    image.unfinished.erase(tile.tile());
    image.ready.erase(tile.tile());
    const bool is_taken = image.taken.erase(tile.tile()) > 0 || was_taken.contains(tile.tile());
    if (!tile.is_to_store()) continue;
    if (is_taken) {
      image.taken.insert(tile.tile());
    } else {
      want(plan.job(), image, tile.tile());
    }
  }
  std::erase_if(image.reported, [&](const Put& put) {
    return std::ranges::none_of(
        put.pack.tiles, [&](const Pack::Tile& tile) { return image.taken.contains(tile.tile); });
  });
  if (!image.ready.empty()) write_soon();
  next_review_.start(context_.runtime, kCallTimeout, [this] { review(); });
}

void ImageWriter::want(JobId job, Image& image, uint32_t tile) {
  if (tiles_.has({job, tile, image.samples})) {
    image.ready.insert(tile);
    write_soon();
  } else {
    image.unfinished.insert(tile);
  }
}

// A pack whose tiles are still wanted long after it was reported has been found damaged.
// Nor is one of any use that is in a store which the farm has left.
void ImageWriter::review() {
  for (auto& [job, image] : images_) {
    for (Put& put : std::exchange(image.reported, {})) {
      if (context_.runtime.now() - put.at < kSlowCallTimeout && put.location == store_.location()) {
        image.reported.push_back(std::move(put));
        continue;
      }
      for (const Pack::Tile& tile : put.pack.tiles) {
        if (image.taken.erase(tile.tile) > 0) want(job, image, tile.tile);
      }
    }
    image.is_overdue = !image.ready.empty();
  }
  write_soon();
  if (!images_.empty()) next_review_.start(context_.runtime, kCallTimeout, [this] { review(); });
}

void ImageWriter::write_soon() {
  const Duration pause =
      failures_in_a_row_ == 0 ? Duration{} : backed_off(kFirstPause, failures_in_a_row_ - 1);
  next_write_.start(context_.runtime, pause, [this] {
    const auto window = static_cast<size_t>(window_.size(context_.runtime.now()));
    for (auto& [job, image] : images_) {
      while (!image.ready.empty() && under_way_ < window &&
             bytes_in_hand_ <= context_.budget.sending / 2 &&
             (image.is_overdue ||
              image.ready.size() >= min(image.unfinished.size(), Pack::kMostTiles)))
        write_pack(job, image);
      image.is_overdue &= !image.ready.empty();
    }
  });
}

void ImageWriter::write_pack(JobId job, Image& image) {
  Pack pack{job};
  while (!image.ready.empty() && pack.tiles.size() < Pack::kMostTiles) {
    const uint32_t tile = *image.ready.begin();
    const auto bytes = static_cast<uint32_t>(tiles_.size_of({job, tile, image.samples}));
    if (!pack.tiles.empty() && pack.bytes() + bytes > kMostPackBytes) break;
    pack.tiles.push_back({tile, bytes});
    image.taken.insert(image.ready.extract(tile));
  }
  ++under_way_;
  ++image.under_way;
  bytes_in_hand_ += pack.bytes();

  const auto bytes = std::make_shared<Bytes>(pack.bytes());
  const Runtime::Task count_one = countdown(pack.tiles.size(), [this, pack, bytes] {
    if (bytes->empty()) return context_.runtime.after({}, [this, pack] { finish(pack, {}); });
    store_.put(StoreKeys(context_.cluster.farm).of(pack), bytes,
               [this, pack, began = context_.runtime.now(),
                location = store_.location()](const ObjectStore::Answer& answer) {
                 const Instant now = context_.runtime.now();
                 window_.hear_of_one(
                     answer.ok() && !answer.was_repeated && now - began < store_.prompt_time(),
                     under_way_, now);
                 finish(pack, answer.ok() ? std::optional(location) : std::nullopt);
               });
  });
  for (size_t offset = 0; const Pack::Tile& tile : pack.tiles) {
    tiles_.get({job, tile.tile, image.samples}, [=](const TileStore::State& state) {
      if (!state || state->size() != tile.bytes) bytes->clear();
      if (!bytes->empty()) std::ranges::copy(*state, bytes->data() + offset);
      count_one();
    });
    offset += tile.bytes;
  }
}

void ImageWriter::finish(const Pack& pack, const std::optional<std::string>& location) {
  --under_way_;
  bytes_in_hand_ -= pack.bytes();
  failures_in_a_row_ = location ? 0 : failures_in_a_row_ + 1;
  write_soon();
  const auto found = images_.find(pack.job);
  if (found == images_.end()) return;
  Image& image = found->second;
  image.under_way -= min(image.under_way, 1U);  // The job may have been closed and opened again.
  if (location) {
    image.reported.push_back({pack, *location, context_.runtime.now()});
    return on_stored_(pack.job,
                      image.unfinished.empty() && image.ready.empty() && image.under_way == 0);
  }
  for (const Pack::Tile& tile : pack.tiles) {
    if (image.taken.erase(tile.tile) > 0) want(pack.job, image, tile.tile);
  }
}

void ImageWriter::describe(JobId job, pb::JobReport& report) const {
  const auto image = images_.find(job);
  if (image == images_.end()) return;
  for (const Put& put : image->second.reported) {
    if (put.location != store_.location()) continue;
    report.set_store(put.location);
    report.add_packs(StoreKeys(context_.cluster.farm).of(put.pack));
  }
}

}  // namespace ferry

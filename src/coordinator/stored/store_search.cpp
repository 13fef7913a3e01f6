#include "coordinator/stored/store_search.h"

namespace ferry {
namespace {

constexpr size_t kMostPushes = 1024;
constexpr uint64_t kBlobsInAPage = 500;

}  // namespace

bool StoreSearch::holds_up(uint64_t push,
                           const std::shared_ptr<const BlobHolds::SceneBlobs>& blobs) {
  StoreCatalog& store = context_.store;
  if (!store.exists()) return false;
  const Instant now = context_.runtime.now();
  if (pushes_.size() >= kMostPushes && !pushes_.contains(push)) pushes_.erase(pushes_.begin());
  Push& asking = pushes_[push];
  if (asking.look == 0 || now - asking.last_asked >= kRecoveryTime)
    wanted_ = asking.look = store.begin_look();
  asking.last_asked = now;
  if (ended_ >= asking.look || !store.is_listed() || !blobs) return false;
  if (!is_busy()) begin(blobs);
  // A store that is down must stop no frame that the workers can trace, so what is known stands.
  return store.link().trouble().empty() || now - last_headway_ < kLeastSilence;
}

void StoreSearch::look_for(std::vector<BlobId> ids) {
  FERRY_ASSERT(!is_busy());
  wanted_ = context_.store.begin_look();
  begin(std::make_shared<const BlobHolds::SceneBlobs>(BlobHolds::SceneBlobs{std::move(ids)}));
}

void StoreSearch::begin(const std::shared_ptr<const BlobHolds::SceneBlobs>& blobs) {
  begun_ = wanted_;
  last_headway_ = context_.runtime.now();
  is_sparse_ = blobs->ids.size() * kBlobsInAPage < context_.store.blobs();
  const auto divide = [blobs] {
    Lanes lanes;
    for (const BlobId& id : blobs->ids) lanes[id.high >> 60].ids.push_back(id);
    for (Lane& lane : lanes) std::ranges::sort(lane.ids, std::greater());
    return lanes;
  };
  const auto start = [this](Result<Lanes> lanes) {
    lanes_ = std::move(lanes.value).value();
    lanes_left_ = lanes_.size();
    for (Lane& lane : lanes_) advance(lane);
  };
  context_.runtime.offload(Runtime::Pool::kDisk, divide, lifetime_.guard(start));
}

void StoreSearch::advance(Lane& lane) {
  StoreCatalog& store = context_.store;
  for (size_t left = kMaxIdsPerCall / lanes_.size();
       !lane.ids.empty() && !store.is_unseen_since(lane.ids.back(), begun_); --left) {
    if (left == 0) return advance_after({}, lane);
    conclude(lane);
  }
  if (lane.ids.empty()) {
    lane = {};
    if (--lanes_left_ == 0) ended_ = begun_;
    return;
  }
  const std::string own = store.keys().uploads_of(lane.ids.back());
  const std::string prefix = is_sparse_ ? own : own.substr(0, store.keys().blobs().size() + 1);
  store.link().list(
      prefix, std::max(lane.after, own),
      lifetime_.guard(std::bind_front(&StoreSearch::take, this, std::ref(lane), prefix)));
}

void StoreSearch::advance_after(Duration pause, Lane& lane) {
  context_.runtime.after(pause, lifetime_.guard([this, &lane] { advance(lane); }));
}

void StoreSearch::take(Lane& lane, const std::string& prefix, const ObjectStore::Answer& page) {
  if (!page.ok()) return advance_after(kCostlyPeriod, lane);
  const StoreCatalog& store = context_.store;
  last_headway_ = context_.runtime.now();
  for (const ObjectStore::Entry& entry : page.entries) {
    lane.after = entry.key;
    const std::optional<StoreKeys::Part> part = StoreKeys::part_at(entry.key);
    if (!part) continue;
    const StoredBlob& blob = part->blob;
    while (!lane.ids.empty() && lane.ids.back() < blob.id) conclude(lane);
    if (!lane.ids.empty() && store.find(lane.ids.back()) == blob &&
        entry.bytes == blob.bytes_of_part(part->number))
      ++lane.sound_parts;
  }
  while (!page.has_more && !lane.ids.empty() &&
         store.keys().uploads_of(lane.ids.back()).starts_with(prefix))
    conclude(lane);
  advance(lane);
}

void StoreSearch::conclude(Lane& lane) {
  StoreCatalog& store = context_.store;
  if (store.is_unseen_since(lane.ids.back(), begun_)) {
    const StoredBlob blob = store.find(lane.ids.back()).value();
    if (lane.sound_parts == blob.parts()) {
      store.add(blob, begun_);
    } else {
      store.doubt(store.keys().of(blob));
      store.look_again();
    }
  }
  lane.ids.pop_back();
  lane.sound_parts = 0;
}

}  // namespace ferry

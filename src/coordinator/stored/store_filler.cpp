#include "coordinator/stored/store_filler.h"

namespace ferry {
namespace {

constexpr size_t kOrdersInACall = 64;
constexpr uint32_t kMostLanesInAnAnswer = 1024;

// A peer's float may be anything, even not a number.
double within(double lanes, uint32_t most) { return lanes > 0 ? std::min<double>(lanes, most) : 0; }

StoredBlob blob_of(const pb::StoreOrder& order) {
  return {BlobId::parse(order.blob().id()).value_or(BlobId{}), order.generation(),
          order.blob().bytes()};
}

}  // namespace

// Whatever wants them will ask again.
void StoreFiller::give_up(auto& ids) {
  for (const BlobId& id : ids) context_.store.arriving.erase(id);
  ids.clear();
}

void StoreFiller::review() {
  std::set<BlobId>& wanted = context_.store.wanted;
  for (size_t left = kMaxIdsPerCall; left > 0 && !wanted.empty(); --left, ++context_.blob_steps)
    assign(wanted.extract(wanted.begin()).value());
  busy_lines_ = static_cast<uint32_t>(std::ranges::count_if(lines_, [](const auto& entry) {
    return !entry.second.ordered.empty() || !entry.second.waiting.empty();
  }));
  // Checks wait for a lull, or for a while, so that many share a listing. In any trouble a push
  // must see its headway.
  if (busy_lines_ == 0 || !context_.store.trouble.empty() ||
      context_.runtime.now() - last_check_ >= kMostSilence) {
    last_check_ = context_.runtime.now();
    for (auto& [worker, line] : lines_) {
      while (!line.unchecked.empty()) check(worker, line, line.unchecked.begin()->first);
    }
  }
  auto next = lines_.upper_bound(last_let_in_);
  for (size_t left = lines_.size(); left > 0; --left, ++next) {
    if (next == lines_.end()) next = lines_.begin();
    if (context_.runtime.now() >= next->second.next_call) call(next->first, next->second);
  }
}

void StoreFiller::assign(const BlobId& id) {
  StoreCatalog& store = context_.store;
  const BlobDirectory::Workers holders = directory_.holders(id);
  if (holders.empty() || store.has(id) || store.arriving.contains(id)) return;
  const WorkerNumber worker = std::ranges::min(holders, {}, [&](WorkerNumber one) {
    return std::pair(!membership_.reaches_the_store(one), lines_[one].waiting.size());
  });
  if (membership_.is_spared(worker, Chore::kStore)) return;  // BlobCopier finds it another holder.
  lines_[worker].waiting.push_back(id);
  // It is random, but above that of any copy that it replaces.
  store.arriving[id] =
      store.find(id).value_or(StoredBlob{}).generation + 1 + (context_.runtime.random() >> 16);
}

void StoreFiller::set_lanes(Line& line, uint32_t granted, uint32_t held) {
  held = max(held, granted);
  granted_ += granted - std::exchange(line.granted, granted);
  held_ += held - std::exchange(line.held, held);
}

// A lane that is taken from one worker goes to another only once it is empty.
uint32_t StoreFiller::lanes_for(const Line& line) const {
  const auto window = static_cast<uint32_t>(window_.size(context_.runtime.now()));
  const uint32_t share = min(divide_up(window, max(busy_lines_, 1U)), kMostUploadsOfAWorker);
  if (granted_ > window) return line.granted - min(line.granted, granted_ - window);
  return min(share, line.granted + window - min(window, held_));
}

void StoreFiller::call(WorkerNumber worker, Line& line) {
  if (!membership_.is_up(worker) || membership_.is_spared(worker, Chore::kStore)) {
    give_up(line.ordered);
    give_up(line.waiting);
  }
  if (line.ordered.empty() && line.waiting.empty()) return set_lanes(line, 0, 0);
  const uint32_t lanes = lanes_for(line);
  if (line.held == 0) {
    if (lanes == 0) return;
    last_let_in_ = worker;
  }
  set_lanes(line, lanes, line.held);
  for (; !line.waiting.empty() && line.ordered.size() < kOrdersInACall; line.waiting.pop_front())
    line.ordered.insert(line.waiting.front());
  pb::Request request;
  request.mutable_store_blobs()->set_lanes(lanes);
  request.mutable_store_blobs()->set_store(context_.farm.store());
  for (const BlobId& id : line.ordered) {
    pb::StoreOrder& order = *request.mutable_store_blobs()->add_orders();
    order.mutable_blob()->set_id(id.hex());
    order.set_generation(context_.store.arriving.at(id));
  }
  line.next_call = Instant::max();
  context_.endpoint.call(membership_[worker].record.address(), std::move(request), kSlowCallTimeout,
                         lifetime_.guard(std::bind_front(&StoreFiller::hear, this, worker)));
}

// The lowest blob stands for them all.
void StoreFiller::check(WorkerNumber worker, Line& line, uint64_t volume) {
  std::vector<StoredBlob> unchecked = std::move(line.unchecked.extract(volume).mapped());
  const std::string key = context_.store.keys().of(std::ranges::min(unchecked));
  auto take = [this, blobs = std::move(unchecked)](bool is_believed) {
    StoreCatalog& store = context_.store;
    for (const StoredBlob& blob : blobs) {
      store.arriving.erase(blob.id);
      if (!is_believed) continue;
      if (const std::optional<StoredBlob> older = store.add(blob, store.begin_look()))
        collector_.add_duplicate(*older);
    }
  };
  if (line.session != membership_[worker].record.session()) return take(false);
  put_check_.check(worker, key, volume, lifetime_.guard(std::move(take)));
}

void StoreFiller::hear(WorkerNumber worker, const pb::Response& response) {
  StoreCatalog& store = context_.store;
  Line& line = lines_.at(worker);
  int failures = 0;
  for (const pb::StoreOrder& order : response.stored()) {
    const StoredBlob blob = blob_of(order);
    if (!line.ordered.contains(blob.id) || store.arriving.at(blob.id) != blob.generation) continue;
    line.ordered.erase(blob.id);
    if (!order.error().empty()) {
      store.arriving.erase(blob.id);
      ++failures;
      continue;
    }
    if (line.unchecked.empty()) line.session = membership_[worker].record.session();
    line.unchecked[order.volume()].push_back(blob);
  }
  for (const pb::StoreOrder& order : response.stored()) {
    if (line.unchecked.contains(order.volume()) && put_check_.believes(worker, order.volume()))
      check(worker, line, order.volume());
  }
  const pb::StorePace& pace = response.store_pace();
  window_.hear(within(pace.prompt(), kMostLanesInAnAnswer),
               within(pace.late(), kMostLanesInAnAnswer), held_, context_.runtime.now());
  const auto in_use =
      static_cast<uint32_t>(std::ceil(within(pace.in_use(), kMostUploadsOfAWorker)));
  set_lanes(line, line.granted, in_use);
  line.next_call = context_.runtime.now();
  if (response.error().empty() && (failures == 0 || failures < response.stored_size()))
    return call(worker, line);
  line.next_call += kUpkeepPeriod * (membership_.reaches_the_store(worker) ? 1 : 5);
  set_lanes(line, 0, in_use);
  give_up(line.waiting);
  if (response.error().empty() && in_use == 0) give_up(line.ordered);
}

}  // namespace ferry

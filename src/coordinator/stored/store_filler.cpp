#include "coordinator/stored/store_filler.h"

namespace ferry {
namespace {

constexpr size_t kOrdersInACall = 64;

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
  for (auto& [worker, line] : lines_) {
    if (context_.runtime.now() >= line.next_call) call(worker, line);
  }
}

void StoreFiller::assign(const BlobId& id) {
  StoreCatalog& store = context_.store;
  const BlobDirectory::Workers holders = directory_.holders(id);
  if (holders.empty() || store.has(id) || store.arriving.contains(id)) return;
  const WorkerNumber worker = std::ranges::min(holders, {}, [&](WorkerNumber one) {
    return std::pair(!membership_.reaches_the_store(one), lines_[one].waiting.size());
  });
  lines_[worker].waiting.push_back(id);
  // It is random, but above that of any copy that it replaces.
  store.arriving[id] =
      store.find(id).value_or(StoredBlob{}).generation + 1 + (context_.runtime.random() >> 16);
}

void StoreFiller::call(WorkerNumber worker, Line& line) {
  if (!membership_.is_up(worker)) {
    give_up(line.ordered);
    give_up(line.waiting);
  }
  for (; !line.waiting.empty() && line.ordered.size() < kOrdersInACall; line.waiting.pop_front())
    line.ordered.insert(line.waiting.front());
  if (line.ordered.empty()) return;
  pb::Request request;
  for (const BlobId& id : line.ordered) {
    pb::StoreOrder& order = *request.mutable_store_blobs()->add_orders();
    order.mutable_blob()->set_id(id.hex());
    order.set_generation(context_.store.arriving.at(id));
  }
  line.next_call = Instant::max();
  context_.endpoint.call(membership_[worker].record.address(), std::move(request), kSlowCallTimeout,
                         lifetime_.guard(std::bind_front(&StoreFiller::hear, this, worker)));
}

void StoreFiller::hear(WorkerNumber worker, const pb::Response& response) {
  StoreCatalog& store = context_.store;
  Line& line = lines_.at(worker);
  int failures = 0;
  for (const pb::StoreOrder& order : response.stored()) {
    const StoredBlob blob{BlobId::parse(order.blob().id()).value_or(BlobId{}), order.generation(),
                          order.blob().bytes()};
    if (!line.ordered.contains(blob.id) || store.arriving.at(blob.id) != blob.generation) continue;
    line.ordered.erase(blob.id);
    store.arriving.erase(blob.id);
    if (!order.error().empty()) {
      ++failures;
    } else if (const std::optional<StoredBlob> older = store.add(blob)) {
      collector_.add_duplicate(*older);
    }
  }
  line.next_call = context_.runtime.now();
  if (response.error().empty() && (failures == 0 || failures < response.stored_size()))
    return call(worker, line);
  line.next_call += kUpkeepPeriod * (membership_.reaches_the_store(worker) ? 1 : 5);
  give_up(line.waiting);
}

}  // namespace ferry

#include "simulator/object_store.h"

#include "protocol/stored/store_keys.h"
#include "store/byte_stream.h"
#include "store/tile_state.h"

namespace ferry::simulator {
namespace {

using Status = ObjectStore::Status;

constexpr Duration kDeadline = 20s;

}  // namespace

void Bucket::put(const std::string& key, Bytes bytes) {
  bytes_put[key] += bytes.size();
  objects_[key] = std::move(bytes);
  take_stock(key);
}

Bucket::Answer Bucket::get(const std::string& key, std::optional<ObjectStore::Range> range) {
  const auto object = objects_.find(key);
  if (object == objects_.end() || (range && range->offset + range->size > object->second.size()))
    return {Status::kMissing, "no such key"};
  const ByteView bytes =
      range ? ByteView(object->second).subspan(range->offset, range->size) : object->second;
  bytes_got[key] += bytes.size();
  Answer answer{.bytes = {bytes.begin(), bytes.end()}};
  if (!bytes.empty() && random_.chance(garbling)) random_.one_of(answer.bytes) ^= 1;
  return answer;
}

Bucket::Answer Bucket::list(const std::string& prefix, const std::string& after) {
  const size_t most = 1 + random_.below(40);
  Answer page;
  for (auto next = after < prefix ? objects_.lower_bound(prefix) : objects_.upper_bound(after);
       next != objects_.end() && next->first.starts_with(prefix) && !page.has_more; ++next) {
    page.has_more = page.entries.size() == most;
    if (!page.has_more) page.entries.push_back({next->first, next->second.size()});
  }
  return page;
}

void Bucket::remove(const std::string& key) {
  objects_.erase(key);
  take_stock(key);
}

void Bucket::spoil(const std::string& key) {
  if (!StoreKeys::subject_of(key)) return;
  Bytes& bytes = objects_.at(key);
  const uint32_t kind = random_.below(3);
  if (kind == 0 || bytes.empty()) {
    objects_.erase(key);
  } else if (kind == 1) {
    bytes.resize(random_.below(bytes.size()));
  } else {
    ++random_.one_of(bytes);
  }
  for (const Ledger::Item item : take_stock(key)) robbed_.insert(item);
}

Duration Bucket::enqueue() {
  busy_until_ = std::max(busy_until_, timeline_.now()) + service_time;
  longest_wait = std::max(longest_wait, busy_until_ - timeline_.now());
  return busy_until_ - timeline_.now();
}

std::vector<Ledger::Item> Bucket::take_stock(const std::string& key) {
  std::string name = key;
  std::vector<Ledger::Item> items;
  if (const std::optional<StoreKeys::Part> part = StoreKeys::part_at(key)) {
    const StoreKeys keys = StoreKeys::around(key);
    name = keys.of(part->blob);
    BlobHasher hasher;
    for (uint64_t number = 0; objects_.contains(keys.of(part->blob, number)); ++number)
      hasher.add(objects_.at(keys.of(part->blob, number)));
    if (hasher.id() == part->blob.id) items.push_back(Ledger::blob(part->blob.id));
  } else if (const std::optional<Pack> pack = StoreKeys::pack_at(key);
             pack && objects_.contains(key) && objects_.at(key).size() == pack->bytes()) {
    for (ByteReader reader(objects_.at(key)); const Pack::Tile& tile : pack->tiles) {
      if (const std::optional<TileStateName> state = check_tile_state(reader.take(tile.bytes)))
        items.push_back(Ledger::tile_state(job_number(state->job), state->tile, state->samples));
    }
  }
  copies_.insert(items.begin(), items.end());
  items.swap(items_[name]);
  for (const Ledger::Item item : items) copies_.erase(copies_.find(item));
  return items;
}

void SimulatedObjectStore::put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) {
  call(
      [key, bytes](Bucket& bucket) -> Answer {
        if (bucket.is_full) return {Status::kFull, "it is full"};
        bucket.put(key, *bytes);
        return {};
      },
      std::move(done));
}

void SimulatedObjectStore::get(std::string key, std::optional<Range> range, Done done) {
  call([key, range](Bucket& bucket) { return bucket.get(key, range); }, std::move(done));
}

void SimulatedObjectStore::list(std::string prefix, std::string after, Done done) {
  call([prefix, after](Bucket& bucket) { return bucket.list(prefix, after); }, std::move(done));
}

void SimulatedObjectStore::remove(std::string key, Done done) {
  call(
      [key](Bucket& bucket) {
        if (bucket.refuses_removals) return Answer{Status::kRefused, "access is denied"};
        bucket.remove(key);
        return Answer{};
      },
      std::move(done));
}

void SimulatedObjectStore::call(const std::function<Answer(Bucket&)>& effect, Done done) {
  const std::function<void(Duration, Answer)> answer =
      lifetime_.guard([this, done = std::move(done)](Duration delay, const Answer& given) {
        process_.post(delay, [done, given] { done(given); });
      });
  const Duration trip = random_.spread(1ms, 20ms) + random_.between({}, bucket_.delay);
  if (bucket_.is_down || bucket_.cut_off.contains(machine_))
    return answer(trip, {Status::kUnavailable, "it cannot be reached"});
  if (bucket_.hangs || random_.chance(bucket_.doubt)) {
    if (random_.chance(0.5f))
      timeline_.after(random_.spread(100ms, 60s), [&bucket = bucket_, effect] { effect(bucket); });
    return answer(bucket_.hangs ? kDeadline : trip, {Status::kUnavailable, "it gave no answer"});
  }
  const Duration wait = bucket_.enqueue();
  if (wait > kDeadline) return answer(kDeadline, {Status::kUnavailable, "it gave no answer"});
  timeline_.after(trip + wait,
                  [&bucket = bucket_, effect, answer, trip] { answer(trip, effect(bucket)); });
}

}  // namespace ferry::simulator

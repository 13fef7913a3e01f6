#include "coordinator/stored/put_check.h"

namespace ferry {
namespace {

constexpr uint64_t kFewBlobs = 500;  // One page of a listing has them all.

}  // namespace

void PutCheck::check(WorkerNumber worker, const std::string& key, std::optional<uint64_t> volume,
                     Verdict verdict) {
  const Put put{key, worker, membership_[worker].record.session(), volume};
  if (writers_[worker].session != put.session) writers_[worker] = {put.session};
  if (is_believed(put)) return verdict(true);
  const std::string prefix = prefix_for(key);
  const bool is_listing = waiting_.contains(prefix);
  if (!waiting_[prefix].try_emplace(put, std::move(verdict)).second) return;
  if (const std::optional<Pack> pack = StoreKeys::pack_at(key)) {
    if (!is_listing) held_[pack->job] = {context_.runtime.now()};
    if (held_.contains(pack->job)) held_[pack->job].tiles += pack->tiles.size();
  } else if (!is_listing) {
    context_.runtime.after({}, lifetime_.guard([this, prefix] { list(prefix); }));
  }
}

void PutCheck::review(const std::function<size_t(JobId)>& tiles_lacking) {
  for (const auto& [job, packs] : std::map(held_)) {
    if (packs.tiles < tiles_lacking(job) && context_.runtime.now() - packs.since < kCallTimeout)
      continue;
    held_.erase(job);
    list(context_.store.keys().image(job));
  }
  // After an outage the leader may have been given a replica, and a worker not.
  if (!context_.store.is_unseen_since_an_outage() && !context_.store.has_missed_a_put) return;
  context_.store.has_missed_a_put = false;
  for (auto& [worker, writer] : writers_) writer = {writer.session, false, 0, writer.first_miss};
}

bool PutCheck::is_believed(const Put& put) const {
  const auto writer = writers_.find(put.worker);
  return writer != writers_.end() && writer->second.session == put.session &&
         writer->second.is_believed && (!put.volume || put.volume == writer->second.volume);
}

// Workers share a listing wherever that is short.
std::string PutCheck::prefix_for(const std::string& key) const {
  const StoreCatalog& store = context_.store;
  if (const std::optional<Pack> pack = StoreKeys::pack_at(key))
    return store.keys().image(pack->job);
  return store.blobs() < kFewBlobs ? store.keys().blobs() : key;
}

// It asks for one page, from the lowest key on. Workers all begin with their lowest blobs.
void PutCheck::list(const std::string& prefix) {
  const auto puts = std::make_shared<Puts>();
  for (auto& [put, verdict] : std::exchange(waiting_.at(prefix), {})) {
    if (is_believed(put)) {
      verdict(true);
    } else {
      puts->emplace(put, std::move(verdict));
    }
  }
  if (puts->empty()) {
    waiting_.erase(prefix);
    return;
  }
  const auto hear = [this, prefix, puts](const ObjectStore::Answer& page) {
    Puts covered;
    for (auto& entry : *puts) {
      const bool is_covered =
          page.ok() &&
          (!page.has_more || (!page.entries.empty() && entry.first.key <= page.entries.back().key));
      Puts& into = is_covered ? covered : waiting_.at(prefix);
      into.insert(std::move(entry));
    }
    conclude(covered, page.entries);
    if (!covered.empty()) return list(prefix);
    context_.runtime.after(kCostlyPeriod, lifetime_.guard([this, prefix] { list(prefix); }));
  };
  const std::string& first = puts->begin()->first.key;
  context_.store.link().list(prefix, first == prefix ? "" : first.substr(0, first.size() - 1),
                             lifetime_.guard(hear));
}

// One object that is missing outweighs any that are there.
void PutCheck::conclude(const Puts& puts, const std::vector<ObjectStore::Entry>& listed) {
  for (const bool is_there : {true, false}) {
    for (const auto& [put, verdict] : puts) {
      if (std::ranges::binary_search(listed, put.key, {}, &ObjectStore::Entry::key) != is_there)
        continue;
      note(put, is_there);
      verdict(is_there);
    }
  }
}

void PutCheck::note(const Put& put, bool is_there) {
  if (put.session != membership_[put.worker].record.session()) return;
  Writer& writer = writers_.at(put.worker);
  writer.is_believed = is_there;
  writer.volume = is_there ? put.volume.value_or(writer.volume) : 0;
  if (is_there) return writer.first_miss.reset();
  const Instant now = context_.runtime.now();
  if (!writer.first_miss) writer.first_miss = now;
  membership_.set_puts_astray_until(
      put.worker, now + std::clamp<Duration>(now - *writer.first_miss, kRepairDelay, kBootingTime));
}

}  // namespace ferry

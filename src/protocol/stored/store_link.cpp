#include "protocol/stored/store_link.h"

#include "base/utf8.h"
#include "protocol/stored/mounted_store.h"

namespace ferry {
namespace {

constexpr Duration kMarkerLifetime = 10s;
// A trouble is told once it has lasted for the first of these, and until it is as old as the
// second.
constexpr Duration kBlip = 1500ms;
constexpr Duration kTroubleLifetime = 10s;
// The pauses double, and add up to a blip.
constexpr uint32_t kAttempts = 6;
constexpr Duration kFirstPause = 50ms;
// A store that other nodes keep busy looks like a distant one, so only this much is put down to
// distance.
constexpr Duration kMostLatency = 2s;

}  // namespace

void StoreLink::open(const std::string& location) {
  if (location.empty() || !open_) return;
  std::unique_ptr<ObjectStore>& store = stores_[location];
  try {
    if (!store) {
      store = open_(location);
      if (store && location.starts_with('/')) {
        store = std::make_unique<MountedStore>(std::move(store),
                                               std::bind_front(&StoreLink::marker_for, this));
      }
    }
  } catch (const Error& error) {
    why_closed_ = error.what();
  }
  if (store_ != store.get()) object_seen_ = marker_seen_ = {};
  store_ = store.get();
  location_ = location;
}

std::string StoreLink::marker_for(const std::string& key) const {
  if (key.starts_with(StoreKeys::kBackups) || key.starts_with(StoreKeys::kTombstones))
    return own_marker_;
  const std::string marker = StoreKeys::around(key).marker();
  return key == marker ? "" : marker;
}

void StoreLink::put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) {
  submit(key, {&writing_, std::bind_front(&ObjectStore::put, store_, key, bytes), std::move(done)});
}

void StoreLink::put_once(const std::string& key, std::shared_ptr<const Bytes> bytes, Done done) {
  submit(key, {&writing_, std::bind_front(&ObjectStore::put, store_, key, std::move(bytes)),
               std::move(done), false});
}

void StoreLink::get(std::string key, std::optional<Range> range, Done done) {
  const auto probing = [this, key, asked = store_](Done hear) -> Done {
    return [this, key, asked, hear = std::move(hear)](Answer answer) {
      if (answer.ok() && asked == store_) object_seen_ = runtime_.now();
      if (!answer.ok() && answer.status != Status::kMissing) probe_soon(StoreKeys::around(key));
      hear(std::move(answer));
    };
  };
  // An attempt may fail long before the call does, and the call may fail with no attempt.
  const auto make = [store = store_, key, range, probing](Done hear) {
    store->get(key, range, probing(std::move(hear)));
  };
  submit(key, {&reading_, make, probing(std::move(done))});
}

// A worker that cannot read is given nothing to read, so it must find out for itself when it can.
void StoreLink::probe_soon(const StoreKeys& keys) {
  if (is_probing_) return;
  is_probing_ = true;
  const auto hear = [this, keys](const Answer&) {
    is_probing_ = false;
    if (!probing_.why.empty()) probe_soon(keys);
  };
  runtime_.after(patience(kBlip / 3), [this, key = keys.probe(), hear] {
    submit(key, {&probing_, std::bind_front(&ObjectStore::get, store_, key, std::nullopt), hear});
  });
}

void StoreLink::list(std::string prefix, std::string after, Done done) {
  // A listing may be empty, but only a server that took it for something else finds it missing.
  const auto make = [store = store_, prefix, after](const Done& hear) {
    store->list(prefix, after, [hear](Answer page) {
      if (page.status == Status::kMissing)
        page = {Status::kRefused,
                "it cannot be listed, so its address may be wrong: " + page.error};
      hear(std::move(page));
    });
  };
  submit(prefix, {&listing_, make, std::move(done)});
}

void StoreLink::remove(std::string key, Done done) {
  submit(key, {&removing_, std::bind_front(&ObjectStore::remove, store_, key), std::move(done)});
}

void StoreLink::submit(const std::string& key, Call call) {
  if (store_ == nullptr) {
    call.make = [this](const Done& done) {
      runtime_.after({}, [done, why = why_closed_] { done({Status::kRefused, why}); });
    };
    return start(std::move(call));
  }
  const std::string marker = marker_for(key);
  // For further reads, any of the farm's objects shows as much as the marker does.
  const Instant seen =
      call.trouble == &reading_ ? std::max(marker_seen_, object_seen_) : marker_seen_;
  if (marker.empty() || runtime_.now() - seen < kMarkerLifetime) return start(std::move(call));
  awaiting_the_marker_.push_back(std::move(call));
  if (awaiting_the_marker_.size() > 1 && runtime_.now() - marker_asked_for_ < patience(kBlip))
    return;
  marker_asked_for_ = runtime_.now();
  const auto go_on = [this, marker, asked = store_](Answer answer) {
    if (asked != store_) answer = {Status::kUnavailable, "the farm has just moved its store"};
    if (answer.ok()) marker_seen_ = runtime_.now();
    if (answer.status == Status::kMissing) answer = MountedStore::lacks(marker);
    for (Call& waiting : std::exchange(awaiting_the_marker_, {})) {
      if (answer.ok()) {
        start(std::move(waiting));
      } else {
        note(*waiting.trouble, answer.error);
        waiting.done(answer);
      }
    }
  };
  start({&finding_the_marker_, std::bind_front(&ObjectStore::get, store_, marker, std::nullopt),
         go_on});
}

void StoreLink::start(Call call) {
  if (under_way_++ == 0) last_progress_ = runtime_.now();
  const auto make = call.make;
  make([this, call = std::move(call), began = runtime_.now()](Answer answer) mutable {
    answer.error = as_utf8(answer.error.substr(0, 400));
    if (!answer.ok() && answer.error.empty()) answer.error = "it failed, and gave no reason";
    answer.was_repeated = call.failures > 0;
    if (const Instant now = runtime_.now();
        answer.ok() && (now - began < quickest_ || now - quickest_at_ > kTroubleLifetime)) {
      quickest_ = now - began;
      quickest_at_ = now;
    }
    note(*call.trouble, answer.ok() || answer.status == Status::kMissing ? "" : answer.error);
    if (answer.status == Status::kUnavailable && call.may_be_repeated &&
        ++call.failures < kAttempts && runtime_.now() - began < kCallTimeout &&
        (call.failures == 1 || !lasts(*call.trouble))) {
      runtime_.after(backed_off(kFirstPause, call.failures - 1), [this, call] { start(call); });
    } else {
      call.done(std::move(answer));
    }
    --under_way_;
    last_progress_ = runtime_.now();
  });
}

Duration StoreLink::prompt_time() const {
  return std::max<Duration>(1s, std::min(quickest_, kMostLatency) * 3 / 2);
}

Duration StoreLink::patience(Duration least) const { return std::max(least, 3 * quickest_); }

void StoreLink::note(Trouble& trouble, const std::string& why) {
  if (!why.empty() && (trouble.why.empty() || last_progress_ - trouble.last > kTroubleLifetime)) {
    trouble.since = last_progress_;
    runtime_.warn("a call to the store has failed: {}", why);
  }
  trouble.why = why;
  trouble.last = runtime_.now();
}

void StoreLink::note_damage(const std::string& key) {
  damage_ = {fmt::format("it has lost {}, or returns wrong bytes for it", key), {}, runtime_.now()};
}

bool StoreLink::lasts(const Trouble& trouble) const {
  return !trouble.why.empty() && trouble.last - trouble.since >= kBlip &&
         runtime_.now() - trouble.last < kTroubleLifetime;
}

bool StoreLink::hangs() const {
  return under_way_ > 0 && runtime_.now() - last_progress_ >= kCallTimeout;
}

std::string StoreLink::trouble() const {
  for (const Trouble* trouble :
       {&writing_, &probing_, &reading_, &listing_, &damage_, &removing_}) {
    if (lasts(*trouble)) return trouble->why;
  }
  if (!hangs()) return {};
  return fmt::format("it has not answered for {:.0f} s", seconds(runtime_.now() - last_progress_));
}

}  // namespace ferry

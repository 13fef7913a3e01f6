#include "coordinator/common/store_claim.h"

namespace ferry {
namespace {

using Entries = std::vector<ObjectStore::Entry>;

bool is_withdrawn(const std::string& claim, const Entries& listing) {
  return std::ranges::binary_search(listing, StoreKeys::withdrawal_of(claim), {},
                                    &ObjectStore::Entry::key);
}

// A file browser may have left files of its own there.
Entries standing_claims(const Entries& listing) {
  Entries claims = listing;
  std::erase_if(claims, [&](const ObjectStore::Entry& entry) {
    return !StoreKeys::is_a_claim(entry.key) || is_withdrawn(entry.key, listing);
  });
  return claims;
}

std::string rival_of(const std::string& own, const Entries& listing) {
  if (is_withdrawn(own, listing)) return StoreKeys::withdrawal_of(own);
  const Entries claims = standing_claims(listing);
  return claims.empty() || (!own.empty() && own <= claims[0].key) ? "" : claims[0].key;
}

}  // namespace

void list_all(ObjectStore& store, const std::string& prefix, const ObjectStore::Done& done,
              std::vector<ObjectStore::Entry> so_far) {
  const std::string after = so_far.empty() ? "" : so_far.back().key;
  auto take = [&store, prefix, done, so_far = std::move(so_far)](ObjectStore::Answer page) {
    page.entries.insert(page.entries.begin(), so_far.begin(), so_far.end());
    if (page.ok() && page.has_more) return list_all(store, prefix, done, std::move(page.entries));
    done(std::move(page));
  };
  store.list(prefix, after, std::move(take));
}

void list_claims(ObjectStore& store, const StoreKeys& keys, const ObjectStore::Done& done) {
  list_all(store, keys.claims(), [done](ObjectStore::Answer answer) {
    answer.entries = standing_claims(answer.entries);
    done(std::move(answer));
  });
}

StoreClaim::StoreClaim(Runtime& runtime, const StoreCatalog& store, Election& election,
                       const Election::Entries& entries)
    : runtime_(runtime), store_(store), election_(election) {
  if (entries.contains(kKey)) key_ = entries.at(kKey);
  if (entries.contains(kRivalKey)) rival_ = entries.at(kRivalKey);
}

void StoreClaim::set_rival(const std::string& rival) {
  if (rival == rival_) return;
  rival_ = rival;
  election_.write({{kRivalKey, is_lost() ? std::optional(rival) : std::nullopt}}, [] {});
}

std::string StoreClaim::describe_loss() const {
  return fmt::format(
      "this farm has been restored on other machines, which have claimed its store by {}; use that "
      "farm, and stop this one",
      rival_);
}

void StoreClaim::confirm(const std::function<void(bool)>& done) {
  waiting_.push_back(done);
  list();
}

// Those who ask during one listing share the next, which does not wait long for one that hangs.
void StoreClaim::list() {
  const Instant began = runtime_.now();
  if (waiting_.empty()) return;
  if (under_way_ > began - kCostlyPeriod)
    return soon_.start(runtime_, kUpkeepPeriod, [this] { list(); });
  under_way_ = began;
  if (!first_unanswered_) first_unanswered_ = began;
  const auto hear = [this, began,
                     waiting = std::exchange(waiting_, {})](const ObjectStore::Answer& claims) {
    const std::string rival = rival_of(key_, claims.entries);
    if (under_way_ == began) under_way_.reset();
    if (claims.ok() && began >= last_answered_) {
      first_unanswered_.reset();
      last_answered_ = began;
      set_rival(rival);
      // The farm may have moved to a location that the one which it replaced still takes for its
      // own.
      if (rival.empty() && StoreKeys::is_a_claim(key_) &&
          std::ranges::count(claims.entries, key_, &ObjectStore::Entry::key) == 0)
        store_.link().put(key_, std::make_shared<const Bytes>(), [](const auto&) {});
    }
    for (const auto& done : waiting) done(claims.ok() && rival.empty() && !is_lost());
    list();
  };
  list_all(store_.link(), store_.keys().claims(), lifetime_.guard(hear));
}

void StoreClaim::remove(const std::string& key, const ObjectStore::Done& done) {
  if_held(done, [=, this] { store_.link().remove(key, done); });
}

void StoreClaim::put(const std::string& key, Bytes bytes, const ObjectStore::Done& done) {
  if_held(done, [=, this, object = std::make_shared<const Bytes>(std::move(bytes))] {
    store_.link().put(key, object, done);
  });
}

void StoreClaim::if_held(const ObjectStore::Done& fail, const Runtime::Task& act) {
  confirm([this, fail, act](bool is_held) {
    if (is_held) return act();
    fail({ObjectStore::Status::kUnavailable, is_lost() ? describe_loss() : "it cannot be listed"});
  });
}

bool StoreClaim::was_held_after(Instant time) {
  if (!store_.exists()) return true;
  if (last_answered_ >= time) return !is_lost();
  if (runtime_.now() < next_unasked_) return false;
  next_unasked_ = runtime_.now() + kCallTimeout;
  confirm([this](bool is_held) {
    next_unasked_ = runtime_.now() + (is_held ? Duration{} : kCostlyPeriod);
  });
  return false;
}

// No restore passes soon after this farm has reached the store, so a slow store is then waited for
// only briefly. Otherwise it is given the time of two calls, for the marker and the listing.
Reply StoreClaim::fenced(const Reply& reply, bool is_a_push) {
  if (!store_.exists()) return reply;
  return Reply(lifetime_.guard([this, reply, is_a_push](pb::ApiResponse response) {
    const bool is_interim = is_a_push && !response.scene().held();
    if (response.status() != pb::ApiResponse::OK || is_interim)
      return reply.send(std::move(response));
    const auto unsent = std::make_shared<std::optional<pb::ApiResponse>>(std::move(response));
    const auto send = [this, reply, unsent](bool /*is_held*/) {
      if (!*unsent) return;
      reply.send(is_lost() ? api_refusal(pb::ApiResponse::FAILED, describe_loss()) : **unsent);
      unsent->reset();
    };
    const Instant now = runtime_.now();
    const bool is_recent = last_answered_ >= now - 2 * kRepairDelay;
    const Instant limit =
        first_unanswered_.value_or(now) + (is_recent ? kCostlyPeriod : 2 * kSlowCallTimeout);
    confirm(send);
    runtime_.after(std::max(limit - now, kUpkeepPeriod), lifetime_.guard([send] { send(false); }));
  }));
}

}  // namespace ferry

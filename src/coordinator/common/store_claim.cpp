#include "coordinator/common/store_claim.h"

namespace ferry {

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

// A file browser may have left files of its own there.
void list_claims(ObjectStore& store, const StoreKeys& keys, const ObjectStore::Done& done) {
  list_all(store, keys.claims(), [done](ObjectStore::Answer answer) {
    const std::vector<ObjectStore::Entry> all = answer.entries;
    std::erase_if(answer.entries, [&](const ObjectStore::Entry& entry) {
      return !StoreKeys::is_a_claim(entry.key) ||
             std::ranges::binary_search(all, StoreKeys::withdrawal_of(entry.key), {},
                                        &ObjectStore::Entry::key);
    });
    done(std::move(answer));
  });
}

StoreClaim::StoreClaim(Runtime& runtime, const StoreCatalog& store,
                       const Election::Entries& entries)
    : runtime_(runtime), store_(store) {
  if (entries.contains(kKey)) key_ = entries.at(kKey);
}

std::string StoreClaim::describe_loss() const {
  return fmt::format(
      "this farm has been restored on other machines, which have claimed its store by {}; use that "
      "farm, and stop this one",
      rival_);
}

void StoreClaim::confirm(const std::function<void(bool)>& done) {
  const Instant began = runtime_.now();
  if (!first_unanswered_) first_unanswered_ = began;
  const auto hear = [this, began, done](const ObjectStore::Answer& claims) {
    if (!claims.ok()) return done(false);
    const bool is_held = claims.entries.empty() || (!key_.empty() && key_ <= claims.entries[0].key);
    first_unanswered_.reset();
    if (began >= last_answered_) {
      last_answered_ = began;
      rival_ = is_held ? "" : claims.entries[0].key;
    }
    done(is_held);
  };
  list_claims(store_.link(), store_.keys(), lifetime_.guard(hear));
}

bool StoreClaim::was_held_after(Instant time) {
  if (!store_.exists()) return true;
  if (last_answered_ >= time) return !is_lost();
  if (runtime_.now() < next_listing_) return false;
  next_listing_ = runtime_.now() + kCallTimeout;
  confirm([this](bool is_held) {
    next_listing_ = runtime_.now() + (is_held ? Duration{} : kCostlyPeriod);
  });
  return false;
}

// No restore passes soon after this farm has reached the store, so a slow store is then waited for
// only briefly.
Reply StoreClaim::fenced(const Reply& reply) {
  if (!store_.exists()) return reply;
  return Reply(lifetime_.guard([this, reply](pb::ApiResponse response) {
    if (response.status() != pb::ApiResponse::OK) return reply.send(std::move(response));
    const auto unsent = std::make_shared<std::optional<pb::ApiResponse>>(std::move(response));
    const auto send = [this, reply, unsent](bool /*is_held*/) {
      if (!*unsent) return;
      reply.send(is_lost() ? api_refusal(pb::ApiResponse::FAILED, describe_loss()) : **unsent);
      unsent->reset();
    };
    const Instant now = runtime_.now();
    const bool is_recent = last_answered_ >= now - 2 * kRepairDelay;
    const Instant limit =
        first_unanswered_.value_or(now) + (is_recent ? kCostlyPeriod : kSlowCallTimeout);
    confirm(send);
    runtime_.after(std::max(limit - now, kUpkeepPeriod), lifetime_.guard([send] { send(false); }));
  }));
}

}  // namespace ferry

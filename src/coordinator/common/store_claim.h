#pragma once

#include "coordinator/common/reply.h"
#include "coordinator/common/store_catalog.h"
#include "coordinator/election/election.h"

namespace ferry {

// Like ObjectStore::list, but the answer has all the pages.
void list_all(ObjectStore& store, const std::string& prefix, const ObjectStore::Done& done,
              std::vector<ObjectStore::Entry> so_far = {});
// The answer has the claims that have not been withdrawn, the latest first.
void list_claims(ObjectStore& store, const StoreKeys& keys, const ObjectStore::Done& done);

// Tells whether the folder in the store is still this farm's. A restore puts a claim there before
// it reads anything, and the farm that it replaces lists the claims after it has acted. So whatever
// came before a listing that shows no later claim also came before any restore, by any clocks.
class StoreClaim {
 public:
  // Its value is the key of the farm's own claim. A farm that was never restored has none.
  static constexpr const char* kKey = "restored";
  // It is there from a restore until Inheritance has recorded the disowned copies.
  static constexpr const char* kInheritingKey = "inheriting";
  // Its value is the `rival`, so that a later leader that cannot list the store knows of it too.
  static constexpr const char* kRivalKey = "replaced-by";

  StoreClaim(Runtime& runtime, const StoreCatalog& store, Election& election,
             const Election::Entries& entries = {});

  const std::string& key() const { return key_; }
  // Whether the last listing showed a later claim, or that the farm's own is withdrawn.
  bool is_lost() const { return !rival_.empty(); }
  const std::string& rival() const { return rival_; }
  std::string describe_loss() const;

  // Lists the claims afresh. `done` gets false if there is a later one, or the store does not say.
  void confirm(const std::function<void(bool is_held)>& done);
  // Like ObjectStore::remove, but it fails unless `confirm` succeeds first.
  void remove(const std::string& key, const ObjectStore::Done& done);
  // These put an object, or an empty one, on the same condition.
  void put(const std::string& key, Bytes bytes, const ObjectStore::Done& done);
  void mark(const std::string& key, const ObjectStore::Done& done) { put(key, {}, done); }
  // Whether a listing from after that time has shown no later claim. If not, it sees to another.
  bool was_held_after(Instant time);
  // Returns a reply that turns a success into a refusal if the farm has been replaced. A farm must
  // take orders while its store is down, so the success also passes if the store does not say.
  Reply fenced(const Reply& reply, bool is_a_push);

 private:
  void list();
  void set_rival(const std::string& rival);
  void if_held(const ObjectStore::Done& fail, const Runtime::Task& act);

  Runtime& runtime_;
  const StoreCatalog& store_;
  Election& election_;
  std::string key_;
  std::string rival_;
  std::vector<std::function<void(bool)>> waiting_;  // For the next listing.
  CoalescingTimer soon_;
  // These three are the times at which listings began.
  std::optional<Instant> last_answered_;
  std::optional<Instant> first_unanswered_;  // Since the last answer.
  std::optional<Instant> under_way_;
  Instant next_unasked_;
  Lifetime lifetime_;
};

// Holds back the word that the store has something, until the folder is seen to be still the
// farm's. A farm that has taken it over would collect that.
class ClaimCheck {
 public:
  // Ask again until it returns true.
  bool passes(StoreClaim& claim, Instant now, bool is_stored) {
    stored_at_ = is_stored ? std::min(stored_at_, now) : Instant::max();
    return is_stored && claim.was_held_after(stored_at_);
  }

 private:
  Instant stored_at_ = Instant::max();
};

}  // namespace ferry

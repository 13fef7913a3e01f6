#include "coordinator/stored/takeover.h"

#include "coordinator/stored/restorer.h"
#include "coordinator/stored/snapshot.h"
#include "coordinator/stored/store_probe.h"

namespace ferry {
namespace {

// A client that has not asked for this long has left.
constexpr Duration kMostPause = 2 * StoreProbe::kTimeToWatch;
constexpr int kMostFailures = 3;

std::exception_ptr for_now(const std::string& why) {
  return std::make_exception_ptr(RefusedForNow("{}", why));
}

}  // namespace

Takeover::Takeover(LeaderContext& context, const Election::Entries& entries) : context_(context) {
  if (!context.store.exists()) return;
  if (entries.contains(Restorer::kClaimKey)) {
    claim_ = entries.at(Restorer::kClaimKey);
    withdraw();
  }
  lifetime_.every(context.runtime, kCostlyPeriod, [this] {
    if (!attempt_) return;
    const bool is_urgent = attempt_->is_asked_without_pause && !claim_.empty();
    if (context_.runtime.now() - attempt_->last_asked < (is_urgent ? kCallTimeout : kMostPause))
      return;
    fail(nullptr);
    attempt_.reset();
  });
}

void Takeover::require_an_outcome() const {
  if (!claim_.empty() && withdrawal_.value_or("").empty())
    throw NotYetKnown("a restore has claimed the store");
}

void Takeover::advance(uint64_t farm, const std::string& backup_key, bool is_asked_without_pause) {
  using Stage = Attempt::Stage;
  if (is_over_) throw NotYetKnown("a backup is being restored");
  if (attempt_ && attempt_->stage == Stage::kFailed) {
    const std::unique_ptr<Attempt> failed = std::move(attempt_);
    if (failed->backup == backup_key) std::rethrow_exception(failed->refusal);
  }
  if (attempt_ && attempt_->backup != backup_key) {
    if (context_.runtime.now() - attempt_->last_asked < kReportingTime)
      throw RefusedForNow("another backup is about to be restored");
    fail(nullptr);
    attempt_.reset();
  }
  if (withdrawal_ == "") throw NotYetKnown("the claim of an earlier restore is being withdrawn");
  if (withdrawal_) throw RefusedForNow("the store is in trouble: {}", *withdrawal_);
  if (!attempt_) {
    attempt_.reset(new Attempt{backup_key, StoreKeys(farm)});
    check_backup();
  }
  attempt_->last_asked = context_.runtime.now();
  attempt_->is_asked_without_pause = is_asked_without_pause;
  if (attempt_->stage == Stage::kWatched) claim();
  if (attempt_->stage != Stage::kClaimed)
    throw NotYetKnown("making sure that the farm which made the backup has stopped");
  attempt_.reset();
  is_over_ = true;
  context_.history.write(
      {{Restorer::kKey, backup_key}, {FarmState::kKey, context_.farm.serialized()}}, [this] {
        context_.runtime.after({}, lifetime_.guard([this] { context_.election.start_over(); }));
      });
}

void Takeover::check_backup() {
  const auto go_on = [this](const std::string& damage) {
    if (!damage.empty()) return fail(std::make_exception_ptr(BadInput("{}", damage)));
    list_claims(context_.store.link(), attempt_->keys, or_fail([this](ObjectStore::Answer claims) {
                  attempt_->claims = std::move(claims.entries);
                  watch();
                }));
  };
  context_.store.link().get(
      attempt_->backup, std::nullopt, or_fail([this, go_on](ObjectStore::Answer backup) {
        context_.runtime.try_in(
            Runtime::Pool::kCompute, [bytes = std::move(backup.bytes)] { decode_snapshot(bytes); },
            attempt_->calls->guard(go_on));
      }));
}

// Only the time counts in which the farm could have written its probe, since this one could write
// beside it.
void Takeover::watch() {
  const auto hear = [this, began = context_.runtime.now()](const ObjectStore::Answer& answer) {
    Attempt& attempt = *attempt_;
    if (!answer.ok() && ++attempt.failures == kMostFailures) {
      return fail(
          for_now("the store fails, so it cannot show that the farm which made this backup "
                  "has stopped: " +
                  answer.error));
    }
    if (!answer.ok()) attempt.quiet = {};
    if (attempt.quiet >= StoreProbe::kTimeToWatch) {
      attempt.stage = Attempt::Stage::kWatched;
      return;
    }
    attempt.quiet += kCostlyPeriod + std::min(context_.runtime.now() - began, kReportingTime);
    context_.runtime.after(kCostlyPeriod, attempt.calls->guard([this] { watch(); }));
  };
  const std::string noise = std::to_string(context_.runtime.random());
  context_.store.link().put(attempt_->keys.witness(),
                            std::make_shared<const Bytes>(noise.begin(), noise.end()),
                            attempt_->calls->guard([this, hear](const ObjectStore::Answer& answer) {
                              if (!answer.ok()) return hear(answer);
                              read_probe(hear);
                            }));
}

void Takeover::read_probe(const ObjectStore::Done& then) {
  const auto hear = [this, then](const ObjectStore::Answer& probe) {
    if (!probe.ok() && probe.status != ObjectStore::Status::kMissing) return then(probe);
    if (!attempt_->probe) attempt_->probe = probe.bytes;
    if (attempt_->probe == probe.bytes) return then({});
    fail(for_now("the farm that made this backup still runs; stop its coordinators first"));
  };
  context_.store.link().get(attempt_->keys.probe(), std::nullopt, attempt_->calls->guard(hear));
}

void Takeover::claim() {
  Attempt& attempt = *attempt_;
  attempt.stage = Attempt::Stage::kClaiming;
  claim_ = attempt.keys.claim_after(attempt.claims.empty() ? "" : attempt.claims[0].key,
                                    context_.runtime.random(),
                                    attempt.backup.substr(attempt.backup.rfind('.') + 1));
  const auto put = [this](const ObjectStore::Answer&) {
    context_.store.link().put(claim_, std::make_shared<const Bytes>(),
                              or_fail([this](const auto&) { check_claim(); }));
  };
  context_.history.write({{Restorer::kClaimKey, claim_}},
                         attempt.calls->guard([this, put] { read_probe(or_fail(put)); }));
}

void Takeover::check_claim() {
  list_claims(
      context_.store.link(), attempt_->keys, or_fail([this](ObjectStore::Answer claims) {
        std::erase_if(claims.entries, [&](const ObjectStore::Entry& entry) {
          return std::ranges::count(attempt_->claims, entry) > 0;
        });
        if (claims.entries.size() != 1 || claims.entries[0].key != claim_)
          return fail(for_now("another farm has been restoring a backup of the same farm"));
        read_probe(or_fail([this](const auto&) { attempt_->stage = Attempt::Stage::kClaimed; }));
      }));
}

ObjectStore::Done Takeover::or_fail(ObjectStore::Done then) {
  return attempt_->calls->guard([this, then = std::move(then)](ObjectStore::Answer answer) {
    if (!answer.ok()) return fail(for_now("the store is in trouble: " + answer.error));
    then(std::move(answer));
  });
}

void Takeover::fail(std::exception_ptr refusal) {
  attempt_->stage = Attempt::Stage::kFailed;
  attempt_->refusal = std::move(refusal);
  attempt_->calls.reset();
  if (!claim_.empty() && !withdrawal_) withdraw();
}

// The claim may land after its deletion, so only another object can undo it for good. A store that
// is full takes only the deletion.
void Takeover::withdraw() {
  if (!withdrawal_) withdrawal_.emplace();
  const auto hear = [this](const ObjectStore::Answer& answer) {
    withdrawal_ = answer.error;
    if (!answer.ok())
      return context_.runtime.after(kCostlyPeriod, lifetime_.guard([this] { withdraw(); }));
    context_.history.write({{Restorer::kClaimKey, std::nullopt}});
    claim_.clear();
    withdrawal_.reset();
  };
  context_.store.link().remove(claim_, [](const auto&) {});
  context_.store.link().put(StoreKeys::withdrawal_of(claim_), std::make_shared<const Bytes>(),
                            lifetime_.guard(hear));
}

}  // namespace ferry

#include "coordinator/backup/backup_maker.h"

#include "coordinator/released/version_bar.h"
#include "coordinator/stored/snapshot.h"

namespace ferry {
namespace {

constexpr int kMostFailedPuts = 5;
constexpr const char* kWithoutPause = " without pause";  // It may follow the key in the record.

}  // namespace

BackupMaker::BackupMaker(LeaderContext& context, const BlobDirectory& directory,
                         SceneLibrary& library, JobBoard& board, BackupCheck& check,
                         const Election::Entries& entries)
    : context_(context),
      directory_(directory),
      library_(library),
      board_(board),
      check_(check),
      discarded_(context, entries) {
  if (!entries.contains(kKey) || !context.store.exists()) return;
  Election::Entries records = entries;
  const std::string record = records.extract(kKey).mapped();
  const std::string key = record.substr(0, record.find(' '));
  attempt_ = std::make_unique<Attempt>();
  attempt_->is_asked_without_pause = record.ends_with(kWithoutPause);
  // The release d44ac740 recorded only a name.
  attempt_->backup = StoreKeys::backup_at(key).value_or(StoreKeys::Backup{context.farm.id(), key});
  attempt_->stage = Stage::kInherited;
  attempt_->records = std::make_shared<const Election::Entries>(std::move(records));
  attempt_->forsaken_at = context.runtime.now() + kRecoveryTime;
  context.store.is_backing_up = true;
}

void BackupMaker::start() {
  if (!context_.store.exists()) return;
  if (attempt_) attempt_->needs.emplace(context_, directory_, library_, board_);
  lifetime_.every(context_.runtime, kLeaderTick, [this] { review(); });
}

bool BackupMaker::puts_off(const Reply& reply) {
  if (!attempt_) return false;
  const Instant now = context_.runtime.now();
  if (attempt_->is_asked_without_pause)
    attempt_->forsaken_at = std::min(attempt_->forsaken_at, now + kCallTimeout);
  say_to_wait(reply,
              now - attempt_->last_asked >= kReportingTime && context_.store.trouble.empty());
  return true;
}

// A large store takes longer to list than a client waits for a farm that gets nowhere.
void BackupMaker::say_to_wait(const Reply& reply, bool awaits_its_client) const {
  std::string news = fmt::format("backup {} is being made", attempt_->backup.name);
  if (!context_.store.trouble.empty())
    news += ", but the store is in trouble: " + context_.store.trouble;
  pb::ApiResponse response = api_refusal(pb::ApiResponse::UNAVAILABLE, news);
  if (awaits_its_client ||
      context_.runtime.now() - attempt_->needs->last_headway() < kReportingTime)
    response.add_backups()->set_backup(attempt_->backup.name);
  reply.send(std::move(response));
}

void BackupMaker::make(const pb::BackupChange& request, const Reply& reply) {
  const std::string& name = request.backup();
  const Instant now = context_.runtime.now();
  if (name == given_up_) {
    given_up_.clear();
    throw RefusedForNow("the backup was given up: {}", why_given_up_);
  }
  if (!is_making(name)) {
    if (puts_off(reply)) return;
    attempt_ = std::make_unique<Attempt>();
    attempt_->backup = {context_.farm.id(), name, context_.runtime.random() | 1};
    attempt_->needs.emplace(context_, directory_, library_, board_);
  }
  attempt_->last_asked = now;
  attempt_->is_asked_without_pause = request.without_pause();
  attempt_->forsaken_at = now + kRecoveryTime;
  if (attempt_->stage == Stage::kPut) return finish([reply] { reply.send({}); });

  say_to_wait(reply, false);
}

bool BackupMaker::disowns(const std::string& key) const {
  // One that is inherited, and in the store, is about to count.
  return discarded_.own(key) ||
         (attempt_ && attempt_->stage != Stage::kInherited && attempt_->backup.key() == key);
}

void BackupMaker::note_removal(const StoreKeys::Backup& backup) {
  Election::Writes writes;
  discarded_.add(backup, writes);
  context_.history.write(std::move(writes));
}

void BackupMaker::review() {
  if (!context_.farm.store_is_marked()) return;
  discarded_.review();
  if (!attempt_ || attempt_->stage == Stage::kEnding) return;
  const Instant now = context_.runtime.now();
  // A farm that has been replaced refuses the client's next request.
  if (context_.claim.is_lost()) attempt_->forsaken_at = now;
  if (now >= attempt_->forsaken_at && attempt_->stage != Stage::kInherited)
    return give_up("nobody waits for it");
  if (now < attempt_->next_step) return;
  if (attempt_->stage == Stage::kInherited) return look_for_it();
  compare();
}

// One that is there may have been acknowledged, if etcd has gone back in time. Of one with no
// generation, a deletion may be on its way.
void BackupMaker::look_for_it() {
  if (attempt_->backup.generation == 0) return give_up("another version of Ferry began it");
  attempt_->next_step = Instant::max();
  const auto hear = [this](const ObjectStore::Answer& page) {
    if (page.ok() &&
        std::ranges::count(page.entries, attempt_->backup.key(), &ObjectStore::Entry::key) > 0)
      return finish([] {});
    if (page.ok()) attempt_->stage = Stage::kUnmade;
    attempt_->next_step = context_.runtime.now() + (page.ok() ? Duration{} : kCostlyPeriod);
  };
  context_.store.link().list(attempt_->backup.key(), "", attempt_->lifetime.guard(hear));
}

// What only the new listing shows to be lacking is given a little time to be stored again.
void BackupMaker::compare() {
  const Instant now = context_.runtime.now();
  const bool is_proposed = attempt_->stage == Stage::kProposed;
  StoreNeeds& needs = *attempt_->needs;
  const bool are_met = needs.advance();
  if (now - attempt_->last_asked >= kReportingTime) return;
  if (!needs.lack().empty() && (is_proposed || now - needs.last_headway() >= kRepairDelay))
    return give_up(needs.lack());
  if (!are_met) return;
  if (is_proposed) return end_term();
  put_pin_and_records();
}

void BackupMaker::end_term() {
  attempt_->stage = Stage::kEnding;
  context_.clock.record();
  const char* manner = attempt_->is_asked_without_pause ? kWithoutPause : "";
  context_.history.write({{kKey, attempt_->backup.key() + manner}}, [this] {
    context_.runtime.after({}, lifetime_.guard([this] { context_.election.start_over(); }));
  });
}

void BackupMaker::put_pin_and_records() {
  attempt_->next_step = Instant::max();
  const auto put_records = [this](Result<Bytes> snapshot) {
    if (!snapshot.value) return give_up(snapshot.error);
    const uint64_t bytes = snapshot.value->size();
    put(attempt_->backup.key(), std::move(*snapshot.value), [this, bytes] { have_it_read(bytes); });
  };
  attempt_->needs->make_pin([this, put_records](Bytes pin) {
    const std::string key = attempt_->backup.pin(pin);
    put(key, std::move(pin), [this, put_records] {
      context_.runtime.offload(
          Runtime::Pool::kCompute,
          [records = attempt_->records] {
            return encode_snapshot(released::with_version_bar(*records));
          },
          attempt_->lifetime.guard(put_records));
    });
  });
}

void BackupMaker::put(const std::string& key, Bytes bytes, const Runtime::Task& then) {
  if (attempt_->stage == Stage::kEnding) return;
  const auto hear = [this, then](const ObjectStore::Answer& answer) {
    if (attempt_->stage == Stage::kEnding) return;
    if (answer.ok()) return then();
    if (++attempt_->failed_puts >= kMostFailedPuts)
      return give_up("the store did not take it: " + answer.error);
    attempt_->next_step = context_.runtime.now() + kCostlyPeriod;
  };
  context_.claim.put(key, std::move(bytes), attempt_->lifetime.guard(hear));
}

void BackupMaker::have_it_read(uint64_t bytes) {
  const auto hear = [this](const std::string& why_not) {
    if (!why_not.empty()) return give_up(why_not);
    if (attempt_->stage != Stage::kEnding) attempt_->stage = Stage::kPut;
  };
  check_.check({attempt_->backup.key(), bytes}, attempt_->lifetime.guard(hear));
}

void BackupMaker::finish(const Runtime::Task& done) {
  attempt_->stage = Stage::kEnding;
  context_.history.write({{kKey, std::nullopt}}, [this, done] {
    context_.runtime.info("backup {} is in the store", attempt_->backup.name);
    end_attempt();
    done();
  });
}

void BackupMaker::give_up(const std::string& why) {
  const Stage stage = std::exchange(attempt_->stage, Stage::kEnding);
  if (stage == Stage::kEnding) return;
  const auto end = [this, why, is_awaited = context_.runtime.now() < attempt_->forsaken_at] {
    if (is_awaited) std::tie(given_up_, why_given_up_) = std::tie(attempt_->backup.name, why);
    end_attempt();
  };
  if (stage == Stage::kProposed) return end();
  context_.runtime.warn("backup {} is given up: {}", attempt_->backup.name, why);
  Election::Writes writes = {{kKey, std::nullopt}};
  discarded_.add(attempt_->backup, writes);
  context_.history.write(std::move(writes), [this, end] { discarded_.sweep(end); });
}

void BackupMaker::end_attempt() {
  attempt_.reset();
  context_.store.is_backing_up = false;
}

}  // namespace ferry

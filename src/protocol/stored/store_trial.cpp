#include "protocol/stored/store_trial.h"

#include "base/utf8.h"
#include "protocol/stored/backup_reading.h"
#include "protocol/stored/mounted_store.h"

namespace ferry {
namespace {

constexpr Duration kReviewPeriod = 1s;
constexpr Duration kLasting = 1800ms;  // Of failures: three trials in a row.
// A coordinator's trial holds up its next no longer, and a hang must last as long to cause doubt.
constexpr Duration kLate = 2500ms;
// Workers are many, and a store may charge for each call.
constexpr Duration kWorkersPeriod = 60s;
constexpr Duration kCoordinatorsPeriod = 15s;

}  // namespace

class StoreTrial::Watched final : public ObjectStore {
 public:
  Watched(StoreTrial& trial, std::unique_ptr<ObjectStore> store)
      : trial_(trial), store_(std::move(store)) {}

  void put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) override {
    if (trial_.puts_under_way_++ == 0) trial_.last_put_ = trial_.runtime_.now();
    store_->put(std::move(key), std::move(bytes), [this, done = std::move(done)](Answer answer) {
      trial_.hear_of_a_put(answer);
      done(std::move(answer));
    });
  }
  void get(std::string key, std::optional<Range> range, Done done) override {
    const bool is_marker = key == trial_.keys_.marker();
    store_->get(std::move(key), range, [this, is_marker, done = std::move(done)](Answer answer) {
      if (answer.ok()) trial_.last_read_ = trial_.runtime_.now();
      // A put that waits for the marker fails with it, and never comes here.
      if (!answer.ok() && is_marker) trial_.is_in_doubt_ = true;
      done(std::move(answer));
    });
  }
  void list(std::string prefix, std::string after, Done done) override {
    store_->list(std::move(prefix), std::move(after), std::move(done));
  }
  void remove(std::string key, Done done) override {
    store_->remove(std::move(key), std::move(done));
  }

 private:
  StoreTrial& trial_;
  const std::unique_ptr<ObjectStore> store_;
};

StoreTrial::StoreTrial(Runtime& runtime, OpenStore open, Role role)
    : runtime_(runtime), open_(std::move(open)), role_(role) {}

OpenStore StoreTrial::watched_opener() {
  if (!open_) return nullptr;
  return [this](const std::string& location) -> std::unique_ptr<ObjectStore> {
    std::unique_ptr<ObjectStore> store = open_(location);
    if (!store) return nullptr;
    return std::make_unique<Watched>(*this, std::move(store));
  };
}

void StoreTrial::open(const std::string& location, uint64_t farm) {
  if (location.empty() || !open_) return;
  keys_ = StoreKeys(farm);
  link_.set_farm(farm);
  if (location == link_.location()) return;
  if (!link_.is_open()) lifetime_.every(runtime_, kReviewPeriod, [this] { review(); });
  link_.open(location);
  trials_.reset();
  failed_puts_.reset();
  last_untroubled_ = runtime_.now();
  proven_until_ = {};
  last_trial_ = last_read_ = runtime_.now() - kWorkersPeriod;
  is_in_doubt_ = role_ == Role::kCoordinator;
}

void StoreTrial::review() {
  const Instant now = runtime_.now();
  // A store that is only overloaded must not be given yet more calls.
  if ((puts_under_way_ == 0 || now - last_put_ < kCallTimeout) && watched_.trouble().empty())
    last_untroubled_ = now;
  is_in_doubt_ |= now - last_untroubled_ >= watched_.patience(kLate);
  Duration period = role_ == Role::kWorker ? kWorkersPeriod : kCoordinatorsPeriod;
  if (is_in_doubt_ || trials_) period = {};
  if (now - last_read_ < period) return;
  if (trials_ && trials_->last_failure < last_trial_)
    period = role_ == Role::kWorker ? kWorkersPeriod : kLate;
  if (now - last_trial_ < watched_.patience(link_.patience(period))) return;
  last_trial_ = now;
  if (!trials_) trials_ = {now};
  read(is_in_doubt_);
}

void StoreTrial::read(bool writes) {
  using Answer = ObjectStore::Answer;
  const auto end = [this, writes, began = runtime_.now(),
                    location = link_.location()](const Answer& answer) {
    if (location == link_.location()) conclude(began, writes, answer);
  };
  const auto write = [=, this](const Answer& answer) {
    if (!answer.ok()) return end(answer);
    // It is padded, since a path may drop only large packets.
    link_.put(keys_.witness(), std::make_shared<const Bytes>(kPaddingBytes, 0), end);
  };
  link_.get(keys_.marker(), std::nullopt, [=, this](const Answer& answer) {
    if (answer.status == ObjectStore::Status::kMissing)
      return end(MountedStore::lacks(keys_.marker()));
    if (!answer.ok() || !writes) return end(answer);
    if (role_ == Role::kWorker) return write(answer);
    link_.list(keys_.claims(), "", write);
  });
}

void StoreTrial::conclude(Instant began, bool has_written, const ObjectStore::Answer& answer) {
  const Instant now = runtime_.now();
  if (!answer.ok()) {
    if (!trials_ || began < trials_->since) return;  // A later one has passed.
    trials_ = {trials_->since, now, answer.error};
    proven_until_ = {};
    return;
  }
  // The puts failed for the reason that the trials did, which has passed.
  if (has_written && trials_ && now - trials_->since >= kLasting) failed_puts_.reset();
  trials_.reset();
  patience_ = std::max({kSlowCallTimeout, 2 * (now - began), patience_ * 9 / 10});
  if (!has_written) return;
  is_in_doubt_ = false;
  proven_until_ = now + kCallTimeout;
}

void StoreTrial::hear_of_a_put(const ObjectStore::Answer& answer) {
  --puts_under_way_;
  last_put_ = runtime_.now();
  if (answer.ok() && role_ == Role::kWorker) {  // That is all that a trial would show.
    is_in_doubt_ = false;
    trials_.reset();
  }
  if (answer.ok()) return failed_puts_.reset();
  is_in_doubt_ = true;
  const bool goes_on = failed_puts_ && last_put_ - failed_puts_->last_failure < kWorkersPeriod;
  failed_puts_ = {goes_on ? failed_puts_->since : last_put_, last_put_,
                  as_utf8(answer.error.substr(0, 400))};
}

// A store may take the trial's object and no other. The node is then tried again after a while.
std::string StoreTrial::trouble() const {
  const Instant now = runtime_.now();
  const auto lasts = [](const std::optional<Drought>& drought) {
    return drought && drought->last_failure - drought->since >= kLasting;
  };
  if (lasts(trials_)) return trials_->why;
  if (trials_ && now - trials_->since >= patience_)
    return fmt::format("it has not answered for {:.0f} s", seconds(now - trials_->since));
  if (lasts(failed_puts_) && now - failed_puts_->last_failure < 2 * kSlowCallTimeout)
    return failed_puts_->why;
  return {};
}

void StoreTrial::read_probe(std::function<void(std::string_view)> done) {
  if (!link_.is_open() || !trouble().empty()) return done({});
  const auto end = [waiting = std::make_shared<decltype(done)>(std::move(done))](
                       const ObjectStore::Answer& probe) {
    if (*waiting) std::exchange(*waiting, nullptr)(probe.ok() ? text_of(probe.bytes) : "");
  };
  link_.get(keys_.probe(), std::nullopt, end);
  runtime_.after(kReviewPeriod, [end] { end({}); });
}

void StoreTrial::serve(const pb::ReadBackup& request, Endpoint::Respond respond) {
  read_backup(runtime_, link_, request, std::move(respond));
}

bool StoreTrial::has_just_passed() {
  is_in_doubt_ = true;
  return !link_.is_open() || (runtime_.now() < proven_until_ && trouble().empty());
}

}  // namespace ferry

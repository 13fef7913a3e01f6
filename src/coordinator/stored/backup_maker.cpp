#include "coordinator/stored/backup_maker.h"

#include "coordinator/stored/snapshot.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry {
namespace {

constexpr int kMostFailedPuts = 5;

}  // namespace

BackupMaker::BackupMaker(LeaderContext& context, const Election::Entries& entries)
    : context_(context) {
  if (!entries.contains(kKey)) return;
  Election::Entries records = entries;
  name_ = records.extract(kKey).mapped();
  records_ = std::make_shared<const Election::Entries>(std::move(records));
}

void BackupMaker::begin(const std::string& name) {
  name_ = name;
  context_.election.write({{kKey, name}}, [this] {
    context_.runtime.after({}, lifetime_.guard([this] { context_.election.start_over(); }));
  });
}

std::optional<std::string> BackupMaker::take_failure(const std::string& name) {
  if (name != given_up_) return std::nullopt;
  given_up_.clear();
  return why_given_up_;
}

void BackupMaker::review() {
  if (!records_ || context_.runtime.now() < next_try_) return;
  next_try_ = Instant::max();
  Bytes pin;
  for (const auto& entry : context_.store.entries())
    append(pin, bytes_of(std::span(&entry.first, 1)));
  const auto put_records = [this](Result<Bytes> snapshot) {
    put(context_.store.keys().backup(name_), std::move(snapshot.value).value_or(Bytes()), [this] {
      context_.runtime.info("backup {} is in the store", name_);
      finish();
    });
  };
  const std::string key = context_.store.keys().pin(name_, pin);
  pins_.insert(key);
  put(key, std::move(pin), [this, put_records] {
    context_.runtime.offload(
        Runtime::Pool::kCompute, [records = records_] { return encode_snapshot(*records); },
        lifetime_.guard(put_records));
  });
}

void BackupMaker::put(const std::string& key, Bytes bytes, const Runtime::Task& then) {
  const auto hear = [this, then](const ObjectStore::Answer& answer) {
    if (answer.ok()) return then();
    if (++failed_puts_ >= kMostFailedPuts)
      return give_up(context_.store.keys().backup(name_), answer.error);
    next_try_ = context_.runtime.now() + kCostlyPeriod;
  };
  context_.store.link().put(key, std::make_shared<const Bytes>(std::move(bytes)),
                            lifetime_.guard(hear));
}

// A put that failed may have landed. The records go first, so that no backup outlasts its pin.
void BackupMaker::give_up(const std::string& key, const std::string& why) {
  const auto go_on = [this, key, why](const ObjectStore::Answer& answer) {
    if (!answer.ok()) {
      next_try_ = context_.runtime.now() + kCostlyPeriod;
      return;
    }
    pins_.erase(key);
    if (!pins_.empty()) return give_up(*pins_.begin(), why);
    context_.runtime.warn("backup {} is given up: {}", name_, why);
    given_up_ = name_;
    why_given_up_ = why;
    finish();
  };
  context_.store.link().remove(key, lifetime_.guard(go_on));
}

void BackupMaker::finish() {
  records_.reset();
  context_.election.write({{kKey, std::nullopt}}, [this] { name_.clear(); });
}

}  // namespace ferry

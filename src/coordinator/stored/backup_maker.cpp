#include "coordinator/stored/backup_maker.h"

#include "coordinator/stored/snapshot.h"
#include "protocol/wire/blob_transfer.h"

namespace ferry {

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

void BackupMaker::review() {
  if (!records_ || context_.runtime.now() < next_try_) return;
  next_try_ = Instant::max();
  Bytes pin;
  for (const auto& entry : context_.store.entries())
    append(pin, bytes_of(std::span(&entry.first, 1)));
  const auto finish = [this] {
    records_.reset();
    context_.runtime.info("backup {} is in the store", name_);
    context_.election.write({{kKey, std::nullopt}}, [this] { name_.clear(); });
  };
  const auto put_records = [this, finish](Result<Bytes> snapshot) {
    put(context_.store.keys().backup(name_), std::move(snapshot.value).value_or(Bytes()), finish);
  };
  const std::string key = context_.store.keys().pin(name_, pin);
  put(key, std::move(pin), [this, put_records] {
    context_.runtime.offload(
        Runtime::Pool::kCompute, [records = records_] { return encode_snapshot(*records); },
        lifetime_.guard(put_records));
  });
}

void BackupMaker::put(const std::string& key, Bytes bytes, const Runtime::Task& then) {
  context_.store.link().put(key, std::make_shared<const Bytes>(std::move(bytes)),
                            lifetime_.guard([this, then](const ObjectStore::Answer& answer) {
                              if (answer.ok()) return then();
                              next_try_ = context_.runtime.now() + kCostlyPeriod;
                            }));
}

}  // namespace ferry

#include "coordinator/recall/take_back.h"

#include <gtest/gtest.h>

#include "coordinator/membership/membership.h"

namespace ferry {
namespace {

pb::WorkerRecord worker(uint32_t number, const std::string& name) {
  pb::WorkerRecord record;
  record.set_number(number);
  record.set_name(name);
  record.set_session(1);
  return record;
}

TEST(TakeBack, AWorkerThatCameBackUnderAnothersNumberKeepsItsDrain) {
  Election::Entries entries;
  for (const pb::WorkerRecord& record : {worker(0, "left"), worker(1, "back")})
    entries[Membership::record_key(record.number())] = record.SerializeAsString();
  Gathering gathering;
  const auto change = [&](pb::WorkerRecord record, bool is_forgotten) {
    record.set_forgotten(is_forgotten);
    record.set_draining(!is_forgotten);
    pb::RecordCopy copy;
    copy.set_key(Membership::record_key(record.number()));
    copy.set_value(record.SerializeAsString());
    copy.set_serial(gathering.highest_serial + 1);
    gathering.add(copy);
  };
  change(worker(0, "left"), true);
  change(worker(1, "back"), true);
  change(worker(0, "back"), false);

  take_back(gathering, entries);
  const auto records = parse_records<pb::WorkerRecord>(entries, Membership::kPrefix);
  ASSERT_EQ(records.size(), 2);
  EXPECT_TRUE(records[0].forgotten());
  EXPECT_FALSE(records[1].forgotten());
  EXPECT_TRUE(records[1].draining());
}

}  // namespace
}  // namespace ferry

#include "coordinator/sequences/merged_sequence.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "coordinator/recall/take_back.h"
#include "coordinator/sequences/recorded_sequence.h"

namespace ferry::testing {
namespace {

pb::SequenceRecord sequence_record(const std::string& text) {
  pb::SequenceRecord record;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString("number: 7 " + text, &record)) << text;
  return record;
}

// What etcd has after `forgotten` is taken back, though `known` was written and copied later.
std::string taken_back(const std::string& known, const std::string& forgotten) {
  constexpr uint64_t kEarlier = History::kLeastLeap * 2, kLater = History::kLeastLeap * 4;
  const std::string key = RecordedSequence::record_key(7);
  pb::HistoryRecord history;
  history.add_spans()->set_first(kLater);
  history.mutable_spans(0)->set_last(kLater);
  Election::Entries etcd = {{History::kKey, history.SerializeAsString()},
                            {key, sequence_record(known).SerializeAsString()}};
  Gathering gathering;
  for (const auto& [serial, text] : {std::pair(kEarlier, forgotten), std::pair(kLater, known)}) {
    pb::RecordCopy copy;
    copy.set_key(key);
    copy.set_serial(serial);
    copy.set_value(sequence_record(text).SerializeAsString());
    gathering.add(copy);
  }
  take_back(gathering, etcd);
  const std::string once = etcd.at(key);
  take_back(gathering, etcd);
  EXPECT_EQ(etcd.at(key), once);
  pb::SequenceRecord record;
  EXPECT_TRUE(record.ParseFromString(once));
  record.clear_number();
  record.clear_ended_by();
  return record.ShortDebugString();
}

TEST(MergedSequence, KeepsTheFramesThatWereSentAndThoseFinishedInEitherHistory) {
  EXPECT_EQ(taken_back("sent: 3 begun: 3 open: [0, 2]", "sent: 6 begun: 5 open: [1, 2, 4]"),
            "sent: 6 begun: 5 open: 2 open: 4");
}

TEST(MergedSequence, KeepsAForgottenCancelOrPauseThoughFramesHaveEndedSince) {
  EXPECT_EQ(taken_back("sent: 6 begun: 2", "sent: 6 ending: CANCELLED"),
            "ending: CANCELLED sent: 6 begun: 2");
  EXPECT_EQ(taken_back("sent: 6 begun: 2", "sent: 6 paused: true version: 1 changed_in: 5"),
            "paused: true version: 1 sent: 6 begun: 2 changed_in: 5");
}

TEST(MergedSequence, UndoesNothingThatPeopleHaveDoneSince) {
  EXPECT_EQ(
      taken_back("priority: 1 version: 1 changed_in: 9", "paused: true version: 3 changed_in: 5"),
      "priority: 1 version: 3 changed_in: 9");
  EXPECT_EQ(taken_back("sent: 3 ending: CANCELLED", "sent: 6"), "ending: CANCELLED sent: 6");
}

TEST(MergedSequence, GoesOnIfItFailedOnlyForWantOfFramesThatHadBeenSent) {
  EXPECT_EQ(taken_back("sent: 3 begun: 3 ending: FAILED failure: 'no client'", "sent: 6"),
            "sent: 6 begun: 3");
  EXPECT_EQ(taken_back("sent: 3 begun: 3 failed: 1 ending: FAILED failure: 'bad'", "sent: 6"),
            "ending: FAILED failure: \"bad\" sent: 6 begun: 3 failed: 1");
}

}  // namespace
}  // namespace ferry::testing

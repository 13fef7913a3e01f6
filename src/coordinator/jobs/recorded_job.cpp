#include "coordinator/jobs/recorded_job.h"

#include "coordinator/film/counts_record.h"

namespace ferry {

RecordedJob::RecordedJob(LeaderContext& context, const HeldScene& scene,
                         const pb::JobRecord& record, pb::CountsRecord counts,
                         std::function<void()> on_resume)
    : context_(context),
      scene_(scene),
      on_resume_(std::move(on_resume)),
      record_(record),
      intended_(record),
      counts_(std::move(counts)),
      ended_since_(has_ended() ? context.clock.time_of(record.ended_by()) : context.runtime.now()) {
  context.farm.note_ending(record.ending_order());
}

std::vector<uint32_t> RecordedJob::counts(uint32_t tiles) const {
  return decode_counts(counts_, tiles, record_.least_samples());
}

void RecordedJob::intend_ending(pb::JobRecord::Ending ending) {
  FERRY_ASSERT(!is_ending());
  FERRY_ASSERT(ending != pb::JobRecord::DONE || has_all_samples(intended_));
  intended_.set_ending(ending);
  intended_.set_ending_order(context_.farm.next_ending());
  intended_.set_ended_by(context_.clock.read());
  intended_.set_ended_at(context_.runtime.unix_seconds());
}

std::function<void()> RecordedJob::add_record_to(Election::Writes& writes) {
  writes[record_key(record_.number())] = intended_.SerializeAsString();
  const pb::CountsRecord& counts = intended_counts_ ? *intended_counts_ : counts_;
  std::optional<std::string>& value = writes[counts_key(record_.number())];
  if (counts.ByteSizeLong() > 0) value = counts.SerializeAsString();
  return lifetime_.guard([this, record = intended_] {
    FERRY_ASSERT(!has_ended() || record.ending() == record_.ending());
    FERRY_ASSERT(record.least_samples() >= record_.least_samples());
    FERRY_ASSERT(record.version() >= record_.version());
    if (!has_ended()) ended_since_ = context_.runtime.now();
    if (record_.paused() && !record.paused()) on_resume_();
    context_.logbook.note_job(record_, record);
    record_ = record;
  });
}

void RecordedJob::save() {
  Election::Writes writes;
  const std::function<void()> take_record = add_record_to(writes);
  context_.history.write(std::move(writes), take_record);
}

// The counts of a running job are not copied, since the workers' reports bring them back.
void RecordedJob::save(std::span<const uint32_t> counts, std::function<void()> on_commit) {
  FERRY_ASSERT(!is_saving_counts());
  intended_counts_ = encode_counts(counts);
  Election::Writes writes;
  const auto take_counts = lifetime_.guard(
      [this, take_record = add_record_to(writes), on_commit = std::move(on_commit)] {
        take_record();
        counts_ = *std::exchange(intended_counts_, std::nullopt);
        on_commit();
      });
  if (is_ending()) return context_.history.write(std::move(writes), take_counts);
  context_.history.write_uncopied(std::move(writes), take_counts);
}

void RecordedJob::end(pb::JobRecord::Ending ending, const std::string& failure, bool is_bad_input) {
  if (is_ending()) return;
  intend_ending(ending);
  // Cut between characters: a record that is not UTF-8 could never be read back.
  intended_.set_failure(fmt::format("{:.1000}", failure));
  intended_.set_bad_input(is_bad_input);

  save();
}

std::function<void()> RecordedJob::supersede(uint32_t successor, Election::Writes& writes) {
  if (!can_be_superseded()) return [] {};
  intend_ending(pb::JobRecord::CANCELLED);
  intended_.set_superseded_by(successor);
  return add_record_to(writes);
}

std::function<void()> RecordedJob::restart_as(uint32_t successor, Election::Writes& writes) {
  intend_ending(pb::JobRecord::CANCELLED);
  intended_.set_restarted_as(successor);
  return add_record_to(writes);
}

void RecordedJob::change(const pb::JobChange& change) {
  if (!is_ending() && apply_change(change, intended_)) save();
}

void RecordedJob::restate() {
  if (!is_ending()) save();
}

}  // namespace ferry

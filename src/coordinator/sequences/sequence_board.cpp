#include "coordinator/sequences/sequence_board.h"

#include "base/sampling/sampler.h"

namespace ferry {
namespace {

uint32_t place_of_sequence(const Sequence* sequence) { return sequence->intended().place(); }

pb::SequenceOrder terms_of(const pb::SequenceOrder& order) {
  pb::SequenceOrder terms;
  terms.set_frames(order.frames());
  terms.set_write(order.write());
  terms.set_denoise(order.denoise());
  terms.mutable_denoising()->CopyFrom(order.denoising());
  terms.DiscardUnknownFields();
  if (terms.denoising().ByteSizeLong() == 0) terms.clear_denoising();
  terms.set_keep_scenes(order.keep_scenes());
  return terms;
}

pb::SequenceRecord new_sequence_record(const pb::SubmitRequest& request) {
  pb::SequenceRecord record;
  record.set_request_key(request.request_key());
  record.set_artist(request.artist());
  record.set_priority(request.priority());
  record.set_replaces_only_own_files(request.replaces_only_own_files());
  return record;
}

}  // namespace

SequenceBoard::SequenceBoard(LeaderContext& context, const Membership& membership,
                             BlobDirectory& directory, SceneLibrary& library, JobBoard& board,
                             const Election::Entries& entries, Runtime::Task on_news)
    : membership_(membership), context_{context, directory,          library,
                                        board,   std::move(on_news), sequences_} {
  board.is_a_sequence = [this](uint32_t number) { return sequences_.contains(number); };
  load(entries);
  for (auto& [number, sequence] : sequences_) {
    const Sequence* other = find(board.keys().find(sequence.record().request_key()));
    if (other == nullptr || place_of_sequence(other) < place_of_sequence(&sequence))
      board.keys().give(sequence.record().request_key(), number);
    context.numbers.note(number);
    context.farm.raise_next_job(sequence.record().place() + 1);
    context.farm.raise_last_rank(sequence.record().rank());
    if (sequence.is_at_rest()) continue;
    restless_.push_back(&sequence);
    sequence.keep_room();
  }
  std::ranges::sort(restless_, {}, place_of_sequence);
}

// A leader may have died between the records of a reel and of its sequence.
void SequenceBoard::load(const Election::Entries& entries) {
  LeaderContext& leader = context_.leader;
  for (const auto& record : parse_records<pb::SequenceRecord>(entries, Sequence::kPrefix)) try {
      if (record.number() == 0) throw BadInput("it has no number");
      sequences_.try_emplace(record.number(), context_, record, true);
    } catch (const BadInput& error) {
      leader.runtime.warn("sequence {} is set aside: {}", LogField("job", record.number()),
                          error.what());
    }
  const auto load_all = [&]<typename Record>(const char* prefix, Record record, const auto& take) {
    for (auto entry = entries.lower_bound(prefix);
         entry != entries.end() && entry->first.starts_with(prefix); ++entry)
      try {
        if (!record.ParseFromString(entry->second)) throw BadInput("it is malformed");
        take(record);
      } catch (const BadInput& error) {
        leader.runtime.warn("the record {} is dropped: {}", entry->first, error.what());
        leader.history.write_uncopied({{entry->first, std::nullopt}});
      }
  };
  const auto owner = [&](uint32_t number) -> Sequence& {
    if (!sequences_.contains(number)) throw BadInput("it is of no sequence");
    return sequences_.at(number);
  };
  load_all(Sequence::kReelPrefix, pb::ReelRecord(),
           [&](const pb::ReelRecord& reel) { owner(reel.needs().number()).load(reel); });
  load_all(FrameDigests::kPrefix, pb::DigestRecord(), [&](const pb::DigestRecord& run) {
    Sequence& sequence = owner(run.sequence());
    if (uint64_t{run.first()} + run.digests_size() > sequence.total())
      throw BadInput("its frames are not the sequence's");
    sequence.digests().load(run.first(), {run.digests().data(), size_t(run.digests_size())});
  });
}

void SequenceBoard::adopt_jobs() {
  for (const auto& [number, job] : context_.board.jobs()) {
    const pb::JobRecord& record = job.record();
    if (record.sequence() == 0) continue;
    Sequence* sequence = find(record.sequence());
    const bool is_of_use = !job.has_ended() || job.is_done();
    if (sequence == nullptr || !is_of_use || !sequence->adopt(record))
      context_.discarded.insert(number);
  }
}

// Among an artist's sequences, the highest priority has the places, and then the oldest.
void SequenceBoard::review() {
  forget_discarded_jobs();
  context_.spent_scenes.review();
  expire();
  std::erase_if(restless_, [&](const Sequence* sequence) {
    if (sequence->is_at_rest()) context_.board.rooms().erase(sequence->number());
    return sequence->is_at_rest();
  });
  std::map<std::string_view, Sequence::Allowance> allowances;
  std::vector<const Sequence*> unfinished;
  const Sequence::Allowance whole(context_.leader.options.limits);
  for (Sequence* sequence : restless_) {
    Sequence::Allowance& allowance =
        allowances.try_emplace(sequence->intended().artist(), whole).first->second;
    sequence->count_jobs(allowance);
    sequence->count_writes(allowance);
    if (!sequence->has_ended()) unfinished.push_back(sequence);
  }
  std::vector<Sequence*> line = restless_;
  std::ranges::stable_sort(line, std::greater(),
                           [](const Sequence* one) { return one->intended().priority(); });
  for (Sequence* sequence : line) {
    const auto later =
        std::ranges::lower_bound(unfinished, place_of_sequence(sequence), {}, place_of_sequence);
    sequence->review(allowances.at(sequence->intended().artist()), {unfinished.begin(), later});
    sequence->keep_room();
  }
}

// A job that an upgrade is starting again is followed to its successor.
void SequenceBoard::forget_discarded_jobs() {
  JobBoard& board = context_.board;
  for (const uint32_t number : std::set(context_.discarded)) {
    const auto job = board.jobs().find(number);
    if (job != board.jobs().end() && !job->second.has_ended()) {
      job->second.end(pb::JobRecord::CANCELLED, "");
    } else if (job != board.jobs().end() || board.record_of(number) == nullptr) {
      context_.discarded.erase(number);
      if (job == board.jobs().end()) continue;
      const Sequence* sequence = find(job->second.record().sequence());
      const uint32_t successor = job->second.record().restarted_as();
      if (successor != 0 && (sequence == nullptr || !sequence->has_job(successor)))
        context_.discarded.insert(successor);
      board.forget(number);
    }
  }
}

void SequenceBoard::expire() {
  LeaderContext& leader = context_.leader;
  if (leader.runtime.now() < next_expiry_) return;
  next_expiry_ = leader.runtime.now() + kUpkeepPeriod;
  spend_what_lacks_room();
  const Sequence* oldest = nullptr;
  uint64_t frames = 0;
  for (const auto& [number, sequence] : sequences_) {
    frames += sequence.total();
    if (sequence.is_at_rest() && sequence.kept_for() == Duration{} &&
        (oldest == nullptr || place_of_sequence(&sequence) < place_of_sequence(oldest)))
      oldest = &sequence;
  }
  if (oldest == nullptr ||
      (sequences_.size() <= leader.options.limits.jobs / 2 && frames <= kMostKeptFrames / 2))
    return;
  const uint32_t number = oldest->number();
  std::erase(restless_, oldest);
  context_.board.rooms().erase(number);
  context_.board.keys().take_back(oldest->record().request_key(), number);
  oldest->digests().erase_records(number, leader.history);
  sequences_.erase(number);
  leader.history.write({{Sequence::record_key(number), std::nullopt}});
}

Sequence* SequenceBoard::find(uint32_t number) {
  const auto found = sequences_.find(number);
  return found == sequences_.end() ? nullptr : &found->second;
}

Sequence* SequenceBoard::twin_of(const pb::SubmitRequest& request) {
  const uint32_t number = context_.board.keys().find(request.request_key());
  if (number == 0) return nullptr;
  if (!sequences_.contains(number)) {
    throw BadInput("the request key belongs to job {}, which is no sequence; use a new key",
                   number);
  }
  Sequence& twin = sequences_.at(number);
  const pb::SequenceRecord& record = twin.intended();
  const bool is_the_same =
      request.refines() != 0
          ? record.refines() == request.refines() && record.samples() == request.samples()
          : record.refines() == 0 && terms_of(request.sequence()).SerializeAsString() ==
                                         record.order().SerializeAsString();
  if (!is_the_same || record.artist() != request.artist()) {
    throw BadInput("the request key belongs to sequence {}, which is another order; use a new key",
                   twin.number());
  }
  // Nothing shows what version its first frames were of, so it is replaced and not continued.
  const bool begins_again = request.refines() == 0 && request.sequence().first() == 0 &&
                            !twin.is_acknowledged() && !twin.digests().at(0);
  return begins_again ? nullptr : &twin;
}

void SequenceBoard::note_repeat(const pb::SubmitRequest& request, const Sequence& twin) {
  if (request.source() != 0 && twin.intended().has_many_scenes())
    context_.spent_scenes.note_repeated(request.scene(), request.artist());
}

Sequence& SequenceBoard::make(pb::SequenceRecord record, Election::Writes& writes) {
  LeaderContext& leader = context_.leader;
  const uint32_t number = leader.numbers.take(writes);
  record.set_number(number);
  record.set_place(leader.farm.next_job());
  record.set_submitted_at(leader.runtime.unix_seconds());
  leader.farm.raise_next_job(record.place() + 1);
  give_rank(record);
  writes[FarmState::kKey] = leader.farm.serialized();
  Sequence& sequence = sequences_.try_emplace(number, context_, record, false).first->second;
  context_.board.keys().give(record.request_key(), number);
  restless_.push_back(&sequence);
  return sequence;
}

// An artist who has interrupted a submit, and gives it again, must not wait for the first.
void SequenceBoard::cancel_what_it_replaces(const Sequence& sequence) {
  for (Sequence* other : restless_) {
    if (other != &sequence && !other->is_acknowledged() &&
        other->intended().artist() == sequence.intended().artist() &&
        other->shares_a_file_with(sequence)) {
      other->end(pb::JobRecord::CANCELLED,
                 fmt::format("sequence {} came for the same files before this one was all sent",
                             sequence.number()));
    }
  }
}

void SequenceBoard::add(const pb::SubmitRequest& request, const NewReel& reel,
                        std::span<const uint64_t> digests) {
  admit(request, reel);
  Sequence* sequence = twin_of(request);
  Election::Writes writes;
  if (sequence == nullptr) {
    pb::SequenceRecord record = new_sequence_record(request);
    *record.mutable_order() = terms_of(request.sequence());
    record.set_scene(reel.record.needs().scene());
    record.set_scene_name(request.scene_name().empty()
                              ? context_.library.find_kept(record.scene()).record().name()
                              : request.scene_name());
    record.set_shot_name(request.shot_name());
    record.set_samples(reel.samples);
    record.set_pixels(reel.pixels);
    sequence = &make(std::move(record), writes);
    cancel_what_it_replaces(*sequence);
  }
  sequence->add(reel.record);
  sequence->add_sizes(reel.sizes);
  sequence->digests().record(sequence->number(), first_of(reel.record), digests, writes);
  sequence->save(std::move(writes));
}

uint32_t SequenceBoard::refine(const pb::SubmitRequest& request) {
  const Sequence& finished = sequences_.at(request.refines());
  const pb::SequenceRecord& old = finished.intended();
  if (finished.record().ending() != pb::JobRecord::DONE) {
    throw BadInput("sequence {} is not done, and only a finished one can be given more samples",
                   old.number());
  }
  if (request.samples() <= old.samples() || request.samples() > kMaxSamples) {
    throw BadInput("sequence {} has {} samples a pixel; ask for more, up to {}", old.number(),
                   old.samples(), kMaxSamples);
  }
  uint32_t kept = 0;
  for (const auto& [first, reel] : finished.reels()) kept += reel.count();
  if (old.is_spent() || kept != finished.total()) {
    throw BadInput(
        "the farm has freed the scenes of sequence {}; submit it again with all the samples{}",
        old.number(),
        old.has_many_scenes() && !old.order().keep_scenes()
            ? ". With --keep-scenes, an animated source can be refined"
            : "");
  }
  if (request.replaces_only_own_files() && old.artist() != request.artist())
    throw BadInput("sequence {} is {}'s, and so are its files", old.number(), old.artist());
  check_files_are_free(request, old.order());
  const auto [sizes, in_the_way] = admit_refinement(request, finished);
  pb::SequenceRecord record = new_sequence_record(request);
  *record.mutable_order() = old.order();
  record.set_scene(old.scene());
  record.set_scene_name(old.scene_name());
  record.set_shot_name(old.shot_name());
  record.set_pixels(old.pixels());
  record.set_refines(old.number());
  record.set_samples(request.samples());
  Election::Writes writes;
  Sequence& sequence = make(std::move(record), writes);
  for (auto [first, reel] : finished.reels()) {
    reel.mutable_needs()->set_artist(request.artist());
    sequence.add(std::move(reel));
  }
  sequence.add_sizes(sizes);
  sequence.save(std::move(writes));
  for (Sequence* other : in_the_way) other->spend();
  return sequence.number();
}

}  // namespace ferry

#include "coordinator/invariants.h"

#include "coordinator/leader.h"
#include "coordinator/sequences/frame_sizes.h"

namespace ferry {
namespace {

bool rises_strictly(const auto& values) {
  return std::ranges::adjacent_find(values, std::greater_equal()) == values.end();
}

}  // namespace

void Invariants::check(const Leader& leader) {
  check(leader.membership_);
  check(leader.context_.disks);
  check(leader.context_.holds);
  check(leader.library_);
  if (!leader.is_loaded_) return;
  check(leader.board_);
  check(leader.sequences_, leader.board_);
}

void Invariants::check(const Membership& membership) {
  for (const auto& [name, worker] : membership.known()) {
    const pb::WorkerRecord& record = membership[worker].record;
    expect(record.name() == name && !record.forgotten(),
           "a name leads to the worker that has it, and which is not forgotten");
  }
  for (size_t place = 0; place < membership.size(); ++place) {
    const auto worker = static_cast<WorkerNumber>(place);
    const Member& member = membership[worker];
    const auto is_in = [&](const auto& list) { return std::ranges::binary_search(list, worker); };
    expect(member.record.number() == worker, "a worker's number is its place among the members");
    expect(membership.standing(worker) == member.standing, "a worker has one standing");
    expect(is_in(membership.up()) == member.is_up() &&
               is_in(membership.writable()) == membership.can_write(worker) &&
               is_in(membership.leaving()) == (member.standing == Standing::kLeaving),
           "the lists of workers agree with their standings");
    expect(!is_in(membership.homes()) || membership.can_write(worker), "a home can write");
    expect(membership.disks().sharers_[worker].is_a_writer == membership.can_write(worker),
           "the ledger of room counts the workers that can write, and no others");
    expect(member.listing.has_value() == member.is_up(),
           "the plans list the workers that are up, and no others");
    expect(member.sent <= membership.context_.plan.revision(),
           "no worker has been sent a revision that is yet to be made");
  }
}

void Invariants::check(const DiskLedger& ledger) {
  std::map<uint64_t, int64_t> promised;
  for (size_t worker = 0; worker < ledger.disks_.size(); ++worker) {
    const DiskLedger::Disk& disk = ledger.disks_[worker];
    const DiskLedger::Sharer& sharer = ledger.sharers_[worker];
    if (!sharer.is_a_writer && disk.promised == 0) continue;
    expect(disk.promised >= 0, "no more room is taken back from a disk than it was promised");
    expect(disk.set_aside <= disk.for_the_first,
           "repairs are kept off no more room than the first job has");
    if (!sharer.is_a_writer) continue;
    promised[disk.volume] += disk.promised;
    const auto volume = ledger.volumes_.find(disk.volume);
    expect(volume != ledger.volumes_.end() && sharer.counted <= volume->second.written,
           "a writer's figure allows for no more than has been written to its volume");
  }
  for (const auto& [id, volume] : ledger.volumes_)
    expect(volume.promised == promised[id], "a volume is promised what its writers are promised");
}

void Invariants::check(const BlobHolds& holds) {
  std::vector<uint64_t> sole_bytes(holds.table_->sole_bytes.size());
  for (const auto& [id, entry] : holds.table_->entries) {
    uint32_t named = entry.replaceable_holds + entry.transient_holds;
    for (const BlobHolds::Claim& claim : entry.claims) named += claim.holds;
    expect(named <= entry.holds, "a blob's holds include those of every kind");
    if (entry.claims.size() == 1) sole_bytes.at(entry.claims[0].account) += entry.claims[0].bytes;
  }
  expect(sole_bytes == holds.table_->sole_bytes,
         "an artist is charged for the blobs that only that artist's scenes hold");
}

void Invariants::check(const SceneLibrary& library) {
  std::set<const HeldScene*> scenes;
  for (const auto& [id, scene] : library.scenes_) scenes.insert(&scene);
  for (const auto& [id, scene] : library.scenes_) {
    expect(scenes.contains(scene.host_), "a scene's host is in the library");
    check(scene.copies_);
  }
  size_t names = 0;
  for (const auto& [id, own] : library.names_.names_by_id_) {
    names += own.size();
    for (const std::string& name : own) {
      const pb::NameRecord* record = library.names_.find(name);
      expect(record != nullptr && record->scene() == id, "a scene's names lead to that scene");
    }
  }
  expect(names == library.names_.all().size(), "every name is listed under its scene");
}

void Invariants::check(const RegionCopies& copies) {
  size_t holders = 0;
  std::vector<uint32_t> lost;
  for (uint32_t region = 0; region < copies.placement_.size(); ++region) {
    const Holders& placed = copies.placement_[region];
    for (const WorkerNumber worker : placed) {
      expect(std::ranges::binary_search(copies.regions_of(worker), region),
             "a region's holders are told to hold it");
    }
    holders += std::set(placed.begin(), placed.end()).size();
    const WorkerNumber server = copies.servers_[region];
    if (server == kNoWorker) {
      lost.push_back(region);
    } else if (!copies.unsurveyed_.contains(region)) {
      expect(std::ranges::count(placed, server) > 0 && copies.is_whole_on(server, region),
             "a region's server is a holder that has all of it, unless a survey is due");
    }
  }
  size_t planned = 0;
  for (size_t place = 0; place < copies.holdings_.size(); ++place) {
    const auto worker = static_cast<WorkerNumber>(place);
    const RegionCopies::Holding& holding = copies.holdings_[worker];
    int64_t lacking = 0;
    for (const uint32_t region : holding.planned) lacking += copies.bytes_lacking(worker, region);
    expect(!holding.is_known || copies.room_.bytes_on(worker) == lacking,
           "a worker that has reported is promised the room of the regions that it lacks");
    expect(rises_strictly(holding.planned) && rises_strictly(holding.whole),
           "a worker's lists of regions are sorted, and have no region twice");
    planned += holding.planned.size();
  }
  expect(planned == holders, "a worker is told to hold only the regions that are placed on it");
  expect(lost == copies.lost_, "the lost regions are those that have no server");
  expect(std::ranges::count(copies.is_short_, true) == copies.short_of_copies_,
         "the regions that are short of copies are counted once each");
}

void Invariants::check(const JobBoard& board) {
  for (const auto& [number, job] : board.jobs_) check(job);
  check_lists(board);
  check_holdings(board);
  check(board.shots_);
}

void Invariants::check_lists(const JobBoard& board) {
  std::map<uint32_t, const Job*> open, traced;
  std::vector<JobId> listed;
  for (const auto& [number, job] : board.jobs_) {
    if (job.is_open()) open.emplace(number, &job);
    if (job.is_tracing()) traced.emplace(number, &job);
    if (!job.image().is_evicted_) listed.push_back(job.id());
  }
  for (const auto& [number, job] : board.set_aside_) listed.push_back(job.id);
  const auto is_same = [](const auto& a, const auto& b) { return a.second == b.second; };
  expect(std::ranges::equal(open, board.open_jobs(), is_same), "the open jobs are listed as open");
  expect(std::ranges::equal(traced, board.traced_jobs(), is_same),
         "the traced jobs are listed as traced");
  expect(std::ranges::equal(open, board.list_.open_, {}, [](const auto& job) { return job.first; }),
         "workers are told which jobs are open");
  std::ranges::sort(listed);
  const auto is_known = [](JobId id) { return id != 0; };
  std::vector<JobId> told;
  std::ranges::copy_if(board.list_.jobs_, std::back_inserter(told), is_known);
  std::erase(listed, 0);
  expect(told == listed, "workers are told to keep the tiles of every job that is not evicted");
  for (const auto& [key, number] : board.keys_.all()) {
    if (board.is_a_sequence(number)) continue;
    const pb::JobRecord* record = board.record_of(number);
    expect(record != nullptr && record->request_key() == key,
           "a request key leads to a job that has it");
  }
  for (const auto& [earlier, latest] : board.restarted_)
    expect(board.record_of(latest) != nullptr, "a restart leads to a job that is kept");
}

void Invariants::check_holdings(const JobBoard& board) {
  std::vector<const pb::JobRecord*> records;
  for (const auto& [number, job] : board.jobs_) records.push_back(&job.intended());
  for (const auto& [number, record] : board.being_recorded_) records.push_back(&record);
  for (const auto& [place, later] : board.for_later_) records.push_back(&later.first);
  std::map<std::string_view, std::set<uint32_t>> pins;
  std::set<std::pair<uint32_t, uint32_t>> owners;
  for (const pb::JobRecord* record : records) {
    pins[record->scene()].insert(record->number());
    const auto owner = *owners.emplace(place_of(*record), record->number()).first;
    const BlobId id = blob_id(record->shot());
    const auto shot = board.shots_.blobs_.find(id);
    expect(shot != board.shots_.blobs_.end() && shot->second.jobs.contains(owner),
           "a job's shot is kept for that job");
    expect(board.context_.holds.is_held(id) || board.context_.holds.is_changing(),
           "a job's shot is not garbage");
    expect(board.library_.scenes_.contains(record->scene()), "a job's scene is in the library");
  }
  for (const auto& [id, scene] : board.library_.scenes_)
    expect(scene.pins() == pins[id], "a scene is pinned by its jobs and sequences, and no others");
  for (const auto& [id, blob] : board.shots_.blobs_) {
    for (const auto& owner : blob.jobs)
      expect(owners.contains(owner), "shots and images are kept only for jobs that are kept");
  }
}

void Invariants::check(const SequenceBoard& sequences, const JobBoard& board) {
  const SequenceRooms& rooms = board.retention_.sequences;
  const JobLimits& limits = board.context_.options.limits;
  std::map<std::string_view, uint32_t> extras;
  size_t reels = 0;
  for (const auto& [number, sequence] : sequences.all()) {
    const pb::SequenceRecord& record = sequence.intended();
    expect(board.keys_.find(record.request_key()) != 0, "a sequence's request key is taken");
    for (const auto& [first, reel] : sequence.reels()) {
      expect(board.for_later_.contains({number, reel.needs().place()}),
             "a reel's scene, shot and images are held");
    }
    reels += sequence.reels().size();
    const auto room = rooms.all().find(number);
    expect(sequence.is_at_rest() || room != rooms.all().end(),
           "a sequence is charged for what it keeps");
    if (sequence.is_ending() || room == rooms.all().end()) continue;
    expect(!room->second.has_ended && room->second.artist == record.artist(),
           "an unfinished sequence keeps a place in the queue");
    for (const uint32_t job : rooms.jobs_of(number)) {
      const pb::JobRecord* frame = board.record_of(job);
      expect(frame != nullptr && !needs_more_room(size_of(*frame), size_of(room->second.largest)),
             "each frame fits in the room that its sequence keeps");
    }
    extras[record.artist()] += max(sequence.count_queued(), 1U) - 1;
  }
  expect(reels == board.for_later_.size(), "nothing is held for a reel that was dropped");
  for (const auto& [artist, places] : extras) {
    expect(places <= Sequence::Allowance(limits).extras,
           "an artist's sequences have only a few places in the queue beyond their own");
  }
  for (const auto& [number, room] : rooms.all())
    expect(sequences.all().contains(number), "room is kept only for sequences that are kept");
  std::map<uint32_t, std::set<uint32_t>> frames;
  for (const auto& [number, job] : board.jobs_) frames[job.record().sequence()].insert(number);
  for (const auto& [number, record] : board.being_recorded_)
    frames[record.sequence()].insert(number);
  frames.erase(0);
  expect(frames == rooms.jobs_, "each frame's job is listed under its sequence, and no other is");
}

void Invariants::check(const ShotStore& shots) {
  uint64_t bytes = 0;
  std::map<uint32_t, uint64_t> charges;
  for (const auto& [id, blob] : shots.blobs_) {
    bytes += blob.bytes;
    expect(!blob.jobs.empty() && blob.payer == blob.jobs.rbegin()->second,
           "a shot or an image is charged to the newest job that has it");
    charges[blob.payer.value_or(0)] += blob.bytes;
  }
  expect(bytes == shots.bytes(), "the bytes of shots and images are the sum of their sizes");
  for (const auto& [job, charge] : shots.charges_)
    expect(charge == charges[job], "a job's charge is the sum of the blobs that it pays for");
  uint64_t in_etcd = 0;
  for (const auto& [id, packed] : shots.recorded_.all()) in_etcd += packed->size();
  expect(in_etcd == shots.recorded_.bytes(), "the shots in etcd are counted by their sizes");
}

void Invariants::check(const Job& job) {
  expect(job.is_open() || job.has_ended(), "an unfinished job is open");
  expect(!job.has_ended() || job.intended().ending() == job.record().ending(),
         "a job that has ended is to have no other ending");
  expect(!job.is_done() || has_all_samples(job.record()), "a job that is done has every sample");
  expect(job.image().film_ == (job.is_open() ? &job.film() : nullptr),
         "a job's image tells its film of the workers' reports, for as long as the job is open");
  expect(!job.image().is_evicted_ || !job.image().is_on_disks(),
         "no copy of an evicted image is counted");
  if (!job.is_open()) return;
  const std::vector<uint32_t>& counts = job.film().recorded();
  expect(counts == job.counts(static_cast<uint32_t>(counts.size())),
         "a film's recorded counts are those that etcd has");
  expect(job.has_ended() || job.record().least_samples() == std::ranges::min(counts),
         "an unfinished job shows the least of its recorded counts");
  expect(!job.is_training() || !job.frame().is_traced(), "a frame waits for its light cache");
  check(job.film());
  if (job.pilot_) check(job.pilot_->stage().film());
  if (job.training_ && job.training_->stage() != nullptr) check(job.training_->stage()->film());
}

void Invariants::check(const FilmLedger& film) {
  size_t states = 0, final_states = 0;
  for (uint32_t index = 0; index < film.tiles_.size(); ++index) {
    const FilmLedger::Tile& tile = film.tiles_[index];
    expect(film.recorded_[index] <= film.samples_, "no tile has more samples than its shot");
    for (const WorkerNumber keeper : tile.keepers) {
      expect(keeper < film.membership_.size() && std::ranges::count(tile.keepers, keeper) == 1,
             "a tile's keepers are different members of the farm");
    }
    states += tile.copies.size();
    for (const FilmLedger::Copy& copy : tile.copies)
      final_states += film.is_final(copy.samples) ? 1 : 0;
  }
  size_t reported = 0;
  for (size_t worker = 0; worker < film.reports_.size(); ++worker) {
    reported += film.reports_[worker].size();
    for (const uint32_t tile : film.reports_[worker]) {
      expect(std::ranges::count(film.tiles_[tile].copies, worker, &FilmLedger::Copy::worker) > 0,
             "a tile has each state that is listed under a worker");
    }
  }
  expect(states == reported && states == film.states_ && final_states == film.final_states_,
         "a film counts each of its states once");
  check_plans(film);
}

void Invariants::check_plans(const FilmLedger& film) {
  for (size_t worker = 0; worker < film.assignments_.size(); ++worker) {
    for (const FilmLedger::Duty& duty : film.assignments_[worker].duties) {
      expect((duty.duty == pb::TilePlan::FIRST) == (film.moves_.first_keeper(duty.tile) == worker),
             "the plans give a tile to one first keeper");
      expect(duty.recorded <= film.recorded_[duty.tile],
             "no plan tells a worker of a count that is not recorded");
    }
  }
}

}  // namespace ferry

#include "coordinator/api/gateway_api.h"
#include "protocol/stages.h"
#include "render/image/allowed_attribute.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// What an artist has on a disk that no scene has claimed may be this many times what the disk can
// spare. A blob that a scene or a job is waiting for was admitted with it, and so may take more.
constexpr double kTimesSpare = 2;
constexpr double kTimesSpareIfAwaited = 29;

// Wraps a refusal in a gateway's answer. The gateway passes it to its client unchanged.
Reply refusals_to(const Endpoint::Respond& respond) {
  return Reply([respond](const pb::ApiResponse& refusal) {
    pb::Response response;
    response.mutable_gateway()->set_refusal(refusal.SerializeAsString());
    respond(std::move(response));
  });
}

pb::UploadTarget& add_target(const pb::WorkerRecord& worker, uint64_t reserve,
                             pb::Response& response) {
  pb::UploadTarget& target = *response.mutable_gateway()->add_targets();
  target.set_worker(worker.number());
  target.set_session(worker.session());
  target.set_address(worker.address());
  target.set_name(worker.name());
  target.set_reserve(reserve);
  return target;
}

// Each worker counts only its own files, so it is told of those on the others that share its
// volume.
void set_payer(pb::UploadTarget& target, const std::string& artist, double times_spare,
               const Membership& membership) {
  if (artist.empty()) return;
  const uint64_t volume = membership.disks()[static_cast<WorkerNumber>(target.worker())].volume;
  const uint64_t account = hash_text(artist);
  uint64_t beside = 0;
  for (const WorkerNumber worker : membership.up()) {
    const Membership::Member& other = membership[worker];
    if (worker != target.worker() && membership.disks()[worker].volume == volume &&
        other.charged_bytes.contains(account))
      beside += other.charged_bytes.at(account);
  }
  target.mutable_payer()->set_artist(artist);
  target.mutable_payer()->set_times_spare(times_spare);
  target.mutable_payer()->set_bytes_beside(beside);
}

}  // namespace

void GatewayApi::serve(const pb::GatewayQuery& query, const Endpoint::Respond& send) {
  const Endpoint::Respond respond = [send, store = context_.farm.store()](pb::Response response) {
    response.mutable_gateway()->set_store(store);
    send(std::move(response));
  };
  refusals_to(respond).catching([&] {
    switch (query.query_case()) {
      case pb::GatewayQuery::kLocateTiles: return locate_tiles(query.locate_tiles(), respond);
      case pb::GatewayQuery::kLocateBlob: return locate_blob(query.locate_blob(), respond);
      case pb::GatewayQuery::kPlaceUpload:
        return respond(place_upload(query.place_upload(), query.artist()));
      case pb::GatewayQuery::kNoteUpload: return note_upload(query.note_upload(), respond);
      case pb::GatewayQuery::kPlaceBake:
        return respond(place_bake(query.place_bake(), query.artist()));
      case pb::GatewayQuery::kNoteBaked: return note_baked(query.note_baked(), respond);
      default: throw BadInput("the query is empty");
    }
  })();
}

// A leader that has been deposed without knowing it could give a stale count, so the answer waits
// for a linearizable read. A final count can never go stale, and is answered at once.
// So is a denoising's first question, which names a worker and no tile. It wants only the shot.
void GatewayApi::locate_tiles(const pb::LocateTiles& request, const Endpoint::Respond& respond) {
  if (are_final(request)) return respond(tile_locations(request));
  context_.election.confirm(refusals_to(respond).catching(
      [this, request, respond] { respond(tile_locations(request)); }));
}

bool GatewayApi::are_final(const pb::LocateTiles& request) const {
  if (!board_.jobs().contains(request.job())) return false;
  if (request.tiles().empty()) return !request.worker().empty();
  const Job& job = board_.find(request.job());
  const std::vector<uint32_t>& recorded = job.film().recorded();
  return std::ranges::all_of(request.tiles(), [&](uint32_t tile) {
    return tile < recorded.size() && job.film().is_final(recorded[tile]) &&
           (job.film().is_stored(tile) || !job.film().holders(tile).empty());
  });
}

pb::Response GatewayApi::tile_locations(const pb::LocateTiles& request) const {
  const Job& job = board_.find_owner(request.job());
  const Stage& stage = job.stage_to_fetch(request.job());
  const FilmLedger& film = stage.film();
  const auto require_fetchable = [&] {
    if (const std::string why = job.why_unfetchable(); !why.empty())
      throw Failure("job {}'s image cannot be fetched: {}", request.job(), why);
  };
  if (!job.is_readable()) require_fetchable();
  const std::vector<uint32_t>& recorded = film.recorded();
  pb::Response response;
  pb::TileLocations& locations = *response.mutable_gateway()->mutable_tiles();
  locations.set_job(stage.id());
  locations.set_bare_shot(is_a_pilot(request.job()) ? shot_to_json(stage.shot())
                                                    : job.record().bare_shot());
  *locations.mutable_index() = job.scene().record().index();
  locations.set_allowed(allowed_in(job.scene().record().allowed(), job.record().lacks_motion()));
  if (!request.worker().empty()) {
    for (const WorkerNumber worker : membership_.up()) {
      const pb::WorkerRecord& record = membership_[worker].record;
      if (record.name() == request.worker())
        response.mutable_gateway()->add_sources(record.address());
    }
  }
  for (const uint32_t tile : request.tiles()) {
    if (tile >= recorded.size()) throw BadInput("the job has no tile {}", tile);
    if (recorded[tile] == 0) continue;
    pb::TileLocations::Tile& location = *locations.add_tiles();
    location.set_tile(tile);
    location.set_samples(recorded[tile]);
    std::vector<WorkerNumber> holders = film.holders(tile);
    std::stable_partition(holders.begin(), holders.end(), [&](WorkerNumber one) {
      return !membership_.is_spared(one, Chore::kGateway);
    });
    for (const WorkerNumber holder : holders)
      location.add_holders(membership_[holder].record.address());
    if ((holders.size() < 2 || membership_.are_all_spared(holders, Chore::kGateway)) &&
        film.is_final(recorded[tile]) && film.is_stored(tile)) {
      const Address pack = film.address_in_store(tile);
      if (!pack.empty()) location.add_holders(pack);
      const std::string& trouble = context_.store.trouble;
      if (location.holders().empty() && trouble.empty())
        throw NotYetKnown("the image is being listed in the store");
      if (location.holders().empty())
        throw RefusedForNow("only the store has tile {}, and that is in trouble: {}", tile,
                            trouble);
    }
    if (!location.holders().empty()) continue;
    require_fetchable();
    throw RefusedForNow("tile {} has lost both its copies, and must be traced again", tile);
  }
  return response;
}

void GatewayApi::locate_blob(const pb::LocateBlob& request, const Endpoint::Respond& respond) {
  if (!request.has_region()) {
    pb::LocateBlobs by_id;
    by_id.add_ids(request.id());
    return directory_.serve(by_id, [respond](const pb::Response& found) {
      pb::Response response;
      *response.mutable_gateway()->mutable_sources() = found.sources(0).addresses();
      respond(std::move(response));
    });
  }
  // A scene that has been removed stays here for as long as a job is kept that uses it.
  const auto found = library_.scenes().find(request.scene());
  if (found == library_.scenes().end()) throw NotFound("the farm no longer holds the scene");
  const HeldScene& scene = found->second;
  if (request.region() >= scene.record().regions())
    throw BadInput("the scene has no region {}", request.region());
  // With a store, its holders may lack its textures.
  if (context_.store.exists()) {
    pb::LocateBlob by_id;
    by_id.set_id(request.id());
    return locate_blob(by_id, respond);
  }
  pb::Response response;
  for (const WorkerNumber holder : scene.sound_holders(request.region()))
    response.mutable_gateway()->add_sources(membership_[holder].record.address());
  respond(std::move(response));
}

pb::Response GatewayApi::place_upload(const pb::PlaceUpload& request, const std::string& artist) {
  CopySet workers;
  const auto named = static_cast<WorkerNumber>(min<uint32_t>(request.worker(), kNoWorker));
  if (request.has_worker() && !membership_.is_spared(named, Chore::kChunks)) {
    workers.push_back(named);
  } else {
    const std::vector<WorkerNumber>& spared = membership_.spared(Chore::kChunks);
    workers = directory_.choose_holders(request.blob(), {}, {spared.begin(), spared.end()});
  }
  if (workers.size() == 0) throw RefusedForNow("no worker is up that can write to its disk");
  const BlobId id = blob_id(request.blob());
  const bool is_awaited = context_.holds.is_held(id) && !directory_.has_enough_copies(id);
  pb::Response response;
  for (const WorkerNumber worker : workers) {
    if (!membership_.is_staying(worker))
      throw Conflict("the worker that should take it is not up, or is leaving");
    pb::UploadTarget& target =
        add_target(membership_[worker].record, directory_.reserve_for(id, worker), response);
    set_payer(target, artist, is_awaited ? kTimesSpareIfAwaited : kTimesSpare, membership_);
  }
  return response;
}

// A worker that has restarted since the write may have come back with another disk.
void GatewayApi::note_upload(const pb::NoteUpload& note, const Endpoint::Respond& respond) {
  std::vector<WorkerNumber> workers;
  for (const pb::UploadTarget& target : note.targets()) {
    const auto worker = static_cast<WorkerNumber>(min<uint32_t>(target.worker(), kNoWorker));
    if (!membership_.is_up(worker) || membership_[worker].record.session() != target.session())
      throw Conflict("worker {} has stopped since it took the blob", target.name());
    workers.push_back(worker);
  }
  directory_.catch_up(workers, [respond](bool /*all_answered*/) { respond({}); });
}

pb::Response GatewayApi::place_bake(const pb::PlaceBake& request, const std::string& artist) {
  if (!membership_.is_staying(request.worker()))
    throw NotFound("worker {} is not up, or is leaving", request.worker());
  bakes_.hear_of(request.bake());
  const auto worker = static_cast<WorkerNumber>(request.worker());
  if (membership_.is_spared(worker, Chore::kChunks))
    throw NotFound("worker {} is out of touch with a gateway", worker);
  pb::Response response;
  set_payer(
      add_target(membership_[worker].record, context_.disks.reserve_of_bakes(worker), response),
      artist, kTimesSpare, membership_);
  return response;
}

void GatewayApi::note_baked(const pb::NoteBaked& note, const Endpoint::Respond& respond) {
  if (!membership_.is_up(note.worker())) throw NotFound("worker {} is not up", note.worker());
  bakes_.hear_of(note.bake());
  for (const std::string& part : note.parts()) bakes_.hold(note.bake(), unpack_ids(part));
  const auto worker = static_cast<WorkerNumber>(note.worker());
  directory_.catch_up({&worker, 1}, [respond](bool /*all_answered*/) { respond({}); });
}

}  // namespace ferry

#include "coordinator/api/api_handler.h"

#include "base/utf8.h"
#include "coordinator/api/access.h"
#include "coordinator/jobs/job_requests.h"
#include "coordinator/schedule/job_fit.h"
#include "protocol/stages.h"
#include "render/shot_names.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr Duration kUploadTime = 5min;

// A frame may be ordered by its scene's file, and again by the scene's name. The two shots then
// differ only in the name of the file. Returns the job's shot if the request's is that near to it.
std::optional<std::string> as_first_ordered(const pb::SubmitRequest& request,
                                            const pb::JobRecord& job) {
  Shot shot = parse_shot(request.shot(), "the shot");
  shot.exr.source = parse_recorded_shot(job.bare_shot(), "a job's shot").exr.source;
  std::string text = shot_to_json(shot);
  if (BlobId::of(bytes_of(text)) != blob_id(job.shot())) return std::nullopt;
  return text;
}

void check_size(const pb::BlobRef& image, uint64_t bytes) {
  if (bytes != image.bytes())
    throw BadInput("the image {} has {} bytes, and the request says {}", image.id(), bytes,
                   image.bytes());
}

}  // namespace

ApiHandler::ApiHandler(LeaderContext& context, const Membership& membership,
                       BlobDirectory& directory, SceneLibrary& library, JobBoard& board,
                       SequenceBoard& sequences, Drainer& drainer)
    : context_(context),
      membership_(membership),
      directory_(directory),
      library_(library),
      board_(board),
      sequences_(sequences),
      drainer_(drainer),
      bakes_(context, membership, directory, library),
      heat_maps_(context, membership, library) {
  lifetime_.every(context.runtime, 1s, [this] { uploads_.expire(context_.runtime.now()); });
}

void ApiHandler::handle(pb::ApiRequest request, const Reply& reply) {
  bind_change_key(request);
  const std::optional<uint32_t> number = job_to_own(request);
  if (!number) return reply.catching([&] { dispatch(request, reply); })();
  context_.election.confirm(reply.catching([this, request, reply, number = *number] {
    const std::string artist = artist_of_job(number);
    if (artist == request.caller().name()) return dispatch(request, reply);
    reply.fail(
        pb::ApiResponse::FORBIDDEN,
        fmt::format("job {} is {}'s, and only they or an operator may change it", number, artist));
  }));
}

// Resolves a scene's name. The caller's own scene shadows a farm-wide one of the same name, unless
// only that one was named on purpose. An operator gives names as they are, and so must read them as
// they are.
std::string ApiHandler::scene_meant(const pb::ApiRequest& request, const std::string& scene) const {
  if (artist_in(request).empty() || library_.scenes().contains(scene)) return scene;
  const std::string own = own_scene_name(request.caller(), scene);
  const bool gives_way = library_.is_kept(scene) && !library_.is_kept(own);
  return library_.has_name(own) && !gives_way ? own : scene;
}

// The requests named here either confirm the term at a later step of their own, or need not.
void ApiHandler::dispatch(const pb::ApiRequest& request, const Reply& reply) {
  switch (request.request_case()) {
    case pb::ApiRequest::kLeader:
      if (context_.election.is_in_doubt()) return reply.try_again("it has no answer from etcd");
      return reply.send({});
    case pb::ApiRequest::kPush: return library_.push(request.push(), artist_in(request), reply);
    case pb::ApiRequest::kFindBaked: return bakes_.find_baked(request.find_baked(), reply);
    case pb::ApiRequest::kScene:
      return library_.describe(scene_meant(request, request.scene().scene()), reply);
    case pb::ApiRequest::kJob: return show_job(request.job().job(), reply);
    case pb::ApiRequest::kRegions:
      return heat_maps_.send(scene_meant(request, request.regions().scene()), reply);
    case pb::ApiRequest::kTidy:
      if (!library_.tidy(request.tidy(), reply)) return;
      bakes_.forget_the_abandoned();
      break;
    default: break;
  }
  context_.election.confirm(reply.catching([this, request = request, reply]() mutable {
    dispatch_confirmed(std::move(request), reply);
  }));
}

// etcd has just confirmed that this coordinator leads.
void ApiHandler::dispatch_confirmed(pb::ApiRequest request, const Reply& reply) {
  switch (request.request_case()) {
    case pb::ApiRequest::kRemove: return remove(request, reply);
    case pb::ApiRequest::kSubmit:
      request.mutable_submit()->set_scene(scene_meant(request, request.submit().scene()));
      return submit(std::move(*request.mutable_submit()), reply);
    case pb::ApiRequest::kWatch:
      if (is_only_a_pointer(request.watch().job())) return show_job(request.watch().job(), reply);
      return watcher_.watch(request.watch(), reply);
    case pb::ApiRequest::kCancel: {
      const uint32_t number = board_.latest(request.cancel().job());
      if (Sequence* sequence = sequences_.find(number)) {
        sequence->end(pb::JobRecord::CANCELLED);
      } else {
        job_to_change(number).end(pb::JobRecord::CANCELLED, "");
      }
      return show_job(number, reply);
    }
    case pb::ApiRequest::kChange: {
      const uint32_t number = board_.latest(request.change().job());
      if (Sequence* sequence = sequences_.find(number)) {
        sequence->change(request.change());
      } else {
        job_to_change(number).change(request.change());
      }
      return show_job(number, reply);
    }
    case pb::ApiRequest::kChangeWorker: return drainer_.change(request.change_worker(), reply);
    case pb::ApiRequest::kExplain: {
      pb::ApiResponse response;
      *response.mutable_job() = board_.find(request.explain().job()).info(false);
      *response.mutable_explanation() = board_.find(request.explain().job()).explain();
      return reply.send(std::move(response));
    }
    case pb::ApiRequest::kTidy:
    case pb::ApiRequest::kFarm:
      if (request.farm().only_workers() != 0) return show_workers(reply);
      return show_farm(request.caller(), reply);
    default: throw BadInput("the request is empty");
  }
}

void ApiHandler::submit(pb::SubmitRequest request, const Reply& reply) {
  if (request.request_key().empty() ||
      std::max({request.request_key().size(), request.artist().size(), request.shot_name().size(),
                request.scene_name().size()}) > kMaxNameLength) {
    throw BadInput(
        "a job needs a request key, and that and the names of its artist, scene and shot may have "
        "{} characters at most",
        kMaxNameLength);
  }
  for (const std::string& name : {request.artist(), request.shot_name()}) {
    if (as_plain_text(name) != name)
      throw BadInput("the name '{}' has a control character", as_plain_text(name));
  }
  if (!is_printable(request.scene_name())) throw BadInput("a scene's name must be printable");
  request.set_supersedes(board_.latest(request.supersedes()));
  if (const Sequence* finished = sequences_.find(request.refines()))
    return refine_sequence(request, *finished, reply);
  if (request.refines() != 0) return refine(request, reply);
  if (const std::optional<std::string> id = library_.id_named(request.scene());
      id && !request.name_was_removed()) {
    request.set_scene_name(request.scene());
    request.set_scene(*id);
  }
  if (request.has_sequence()) return submit_sequence(std::move(request), reply);
  complete_shot(std::move(request), reply);
}

void ApiHandler::submit_frame(const pb::SubmitRequest& request, const Reply& reply) {
  pb::JobRecord least = outline_of(request);
  least.mutable_shot()->set_bytes(0);
  if (const pb::JobRecord* first = board_.record_with_key(request.request_key());
      first != nullptr && first->shot().id() != least.shot().id()) {
    const auto go_on = [this, request, least, reply](Result<std::optional<std::string>> text) {
      pb::SubmitRequest same = request;
      if (text.value && *text.value) {
        same.set_shot(std::move(**text.value));
      } else {
        board_.twin_of(least);  // This refuses it, unless the job has expired meanwhile.
      }
      submit_frame(same, reply);
    };
    return context_.runtime.offload(
        Runtime::Pool::kCompute, [request, job = *first] { return as_first_ordered(request, job); },
        lifetime_.guard(reply.catching(go_on)));
  }
  const pb::JobRecord* twin = board_.twin_of(least);
  // If the farm has lost this shot, it is stored again even on a repeated request or a full queue.
  if (!board_.awaits_shot(blob_id(least.shot())) &&
      !(twin != nullptr && board_.has_lost_blobs(*twin))) {
    if (twin != nullptr) return show_job(twin->number(), reply);
    // With too few writers the request is refused further on, with that as the reason.
    if (membership_.can_take_new_data()) board_.check_room(least);
  }
  if (request.shot().size() > kMaxSubmittedShotBytes) {
    throw BadInput("the shot is {}, and a farm takes {} at most",
                   format_size(request.shot().size()), format_size(kMaxSubmittedShotBytes));
  }
  const HeldScene& held =
      twin != nullptr ? library_.find_kept(twin->scene()) : library_.find_by_id(request.scene());
  held.require_readable();
  const pb::SceneRecord& scene = held.record();

  const auto shot = std::make_shared<const Bytes>(request.shot().begin(), request.shot().end());
  const auto parsed = std::make_shared<Shot>();
  context_.runtime.offload(
      Runtime::Pool::kCompute,
      [request, scene, shot, parsed] {
        Shot whole = parse_shot(request.shot(), "the shot");
        pb::JobRecord record = new_job_record(request, scene, whole);
        if (has_names(whole)) *parsed = std::move(whole);
        const auto packed = ShotStore::is_for_etcd(record) ? RecordedShots::pack(*shot) : nullptr;
        return Submission{std::move(record), shot, packed};
      },
      lifetime_.guard(reply.catching(
          [this, parsed, index = scene.index(), reply](const Result<Submission>& submission) {
            if (!submission.value) throw BadInput("{}", submission.error);
            const pb::JobRecord& record = submission.value->record;
            // This comes before any refusal for now, which would only have the client try again.
            if (board_.twin_of(record) == nullptr && !board_.awaits_shot(blob_id(record.shot())))
              check_fit(record, &library_.find_kept(record.scene()), membership_);
            check_names(*submission.value, parsed, index, reply);
          })));
}

// If the index cannot be had, the job is taken all the same, and its workers check the names.
void ApiHandler::check_names(const Submission& submission, const std::shared_ptr<const Shot>& shot,
                             const pb::BlobRef& index, const Reply& reply) {
  const Runtime::Task go_on = lifetime_.guard(reply.catching([this, submission, reply] {
    secure_blobs(submission, holding_blobs(submission.record, reply));
  }));
  if (!has_names(*shot)) return go_on();
  const auto judge = [go_on, reply](const std::string& error) {
    if (!error.empty()) return reply.fail(pb::ApiResponse::BAD_INPUT, error);
    go_on();
  };
  library_.load_index(index, Reply([go_on](const pb::ApiResponse&) { go_on(); }),
                      [this, shot, judge](const std::shared_ptr<const SceneIndex>& scene) {
                        context_.runtime.try_in(
                            Runtime::Pool::kCompute,
                            [shot, scene] { ferry::check_names(*shot, *scene); }, judge);
                      });
}

// A refinement needs no uploads, because the finished job has kept all the blobs.
void ApiHandler::refine(const pb::SubmitRequest& request, const Reply& reply) {
  if (const pb::JobRecord* twin = board_.twin_of(outline_of(request)))
    return show_job(twin->number(), reply);
  if (!context_.store.exists()) membership_.require_writers();
  const Job& finished = board_.find(request.refines());
  if (const uint32_t successor = finished.record().restarted_as(); successor != 0)
    throw BadInput("job {} was {}; refine that one", request.refines(),
                   Job::describe_restart(successor));
  if (!finished.is_of_this_version()) {
    throw BadInput(
        "job {} was rendered by another version of Ferry, whose pixels differ, and no image may "
        "mix two; submit its shot again, with all the samples",
        request.refines());
  }
  pb::JobRecord record = new_refinement_record(request, finished);
  require_saved_blobs(record, request.refines());
  show_job(board_.add(std::move(record)), reply);
}

void ApiHandler::require_saved_blobs(const pb::JobRecord& record, uint32_t draft) {
  for (const BlobId& id : job_blobs(record)) {
    const bool is_saved = context_.store.exists()
                              ? context_.store.has(id) || board_.shots().is_recorded(id)
                              : directory_.has_enough_copies(id);
    if (is_saved) continue;
    context_.store.want(id);
    // The blob is as safe for this job as it is for the draft, so a store in trouble is no bar.
    if (!context_.store.trouble.empty() && !directory_.holders(id).empty()) continue;
    if (!directory_.is_complete() || !directory_.holders(id).empty() ||
        board_.shots().is_recorded(id))
      throw NotYetKnown("the shot of job {} is being copied", draft);
    throw RefusedForNow(
        "no worker that is up has blob {}, which job {} needs; bring one back, or submit the same "
        "shot again",
        id.hex(), draft);
  }
}

// Keeps the job's blobs from garbage collection until the reply, when the job itself holds them. If
// the reply asks for uploads, they are kept until the client has had time to send them.
Reply ApiHandler::holding_blobs(const pb::JobRecord& record, const Reply& reply) {
  const BlobHold hold = context_.holds.hold_shot(job_blobs(record), record.transient());
  const std::string& key = record.request_key();
  const std::string& artist = record.artist();
  const size_t blobs = 1 + record.images().size();
  return Reply(lifetime_.guard([=, this](pb::ApiResponse response) {
    if (response.has_job()) uploads_.finish(artist, key);
    if (!response.wanted().empty()) {
      const Duration time = std::min(kUploadTime, context_.options.keep_unused);
      uploads_.await(artist, {key, hold, blobs, context_.runtime.now() + time});
    }
    reply.send(std::move(response));
  }));
}

// With a store, a job can wait for its first worker, if etcd has its shot.
void ApiHandler::require_workers_for(const Submission& submission) const {
  if (!context_.store.exists() || !submission.packed) membership_.require_writers();
}

bool ApiHandler::is_a_repeat(const Submission& submission) const {
  if (submission.accept) return submission.repeats_a_reel;
  return board_.twin_of(submission.record) != nullptr;
}

// A job is recorded only after all that it needs has been synced on two workers, or else is in the
// store or in etcd.
void ApiHandler::secure_blobs(const Submission& submission, const Reply& reply) {
  const pb::JobRecord& record = submission.record;
  if (!is_a_repeat(submission)) {
    require_workers_for(submission);
    // Nothing is stored for a job that would be refused, unless an accepted one has lost it.
    if (!submission.accept && !board_.awaits_shot(blob_id(record.shot())))
      board_.check_room(record);
  }
  std::vector<BlobId> own_images;
  for (int i = static_cast<int>(record.scene_images()); i < record.images_size(); ++i) {
    const BlobId id = blob_id(record.images(i));
    if (!board_.is_presumed_stored(record.images(i)) || directory_.holders(id).empty())
      own_images.push_back(id);
  }
  if (own_images.empty()) return store_shot(submission, reply);
  const auto judge = [this, submission, own_images, reply](BlobDirectory::Vouchers vouchers) {
    pb::ApiResponse response;
    const std::set own(own_images.begin(), own_images.end());
    for (const pb::BlobRef& image : submission.record.images()) {
      if (!own.contains(blob_id(image))) continue;
      if (context_.store.has(blob_id(image))) {
        check_size(image, context_.store.find(blob_id(image))->bytes);
        continue;
      }
      const auto& [workers, bytes] = vouchers[blob_id(image)];
      if (!workers.empty() && bytes != image.bytes()) return settle_size(image, reply);
      if (context_.store.exists()) {
        if (!workers.empty() || !context_.store.is_listed()) continue;
        membership_.require_writers();
      }
      if (membership_.copies_among(workers) >= membership_.wanted_copies()) continue;
      directory_.require_room_for(image);
      *response.add_wanted()->mutable_blob() = image;
    }
    if (!response.wanted().empty()) return reply.send(std::move(response));
    await_storing(submission, own_images, context_.runtime.now() + kCallTimeout, reply);
  };
  directory_.confirm(own_images, BlobDirectory::Proof::kListed, reply.catching(judge));
}

void ApiHandler::await_storing(const Submission& submission, std::vector<BlobId> images,
                               Instant until, const Reply& reply) {
  StoreCatalog& store = context_.store;
  std::erase_if(images, [&](const BlobId& id) { return !store.exists() || store.has(id); });
  if (images.empty()) return store_shot(submission, reply);
  for (const BlobId& id : images) store.want(id);
  store.require_headway();
  if (context_.runtime.now() >= until)
    throw NotYetKnown("the store has yet to take the shot's images");
  context_.runtime.after(kLeaderTick, lifetime_.guard(reply.catching([=, this] {
    await_storing(submission, images, until, reply);
  })));
}

// A holder and the request differ about an image's size, and either may be wrong.
void ApiHandler::settle_size(const pb::BlobRef& image, const Reply& reply) {
  const auto judge = [image, reply](BlobDirectory::Vouchers vouchers) {
    const auto& [workers, bytes] = vouchers[blob_id(image)];
    if (!workers.empty()) check_size(image, bytes);
    reply.try_again(fmt::format("a copy of the image {} has another size, and is yet to be checked",
                                image.id()));
  };
  directory_.confirm({blob_id(image)}, BlobDirectory::Proof::kChecked, reply.catching(judge));
}

void ApiHandler::store_shot(const Submission& submission, const Reply& reply) {
  // A worker may have gone while the holders of the images were asked.
  if (!is_a_repeat(submission)) require_workers_for(submission);
  const auto record_job = [this, submission, reply](const std::string& error) {
    // A shot that is not for etcd goes to the store, though no job waits for one in trouble.
    const BlobId shot = blob_id(submission.record.shot());
    const StoreCatalog& store = context_.store;
    if (error.empty() && !submission.packed && store.exists() && store.trouble.empty() &&
        !store.has(shot))
      return await_storing(submission, {shot}, context_.runtime.now() + kCallTimeout, reply);
    if (!error.empty()) return reply.try_again(error);
    if (submission.accept) return submission.accept(reply);
    const pb::JobRecord* twin = board_.twin_of(submission.record);
    if (twin != nullptr) return show_job(twin->number(), reply);
    show_job(board_.add(submission.record, submission.shot, submission.packed), reply);
  };
  if (context_.store.exists() && submission.packed &&
      membership_.writable().size() < membership_.copies())
    return record_job("");
  directory_.store_common(submission.shot, submission.record.shot(), reply.catching(record_job));
}

std::string ApiHandler::artist_of_job(uint32_t number) {
  if (const Sequence* sequence = sequences_.find(number)) return sequence->intended().artist();
  return board_.find(board_.latest(number)).record().artist();
}

Job& ApiHandler::job_to_change(uint32_t number) {
  Job& job = board_.find(number);
  if (const uint32_t sequence = job.record().sequence(); sequence != 0)
    throw BadInput("job {} is a frame of sequence {}; change or cancel that", number, sequence);
  return job;
}

uint32_t ApiHandler::etag_of(uint32_t number) {
  if (const Sequence* sequence = sequences_.find(number)) return sequence->etag();
  return JobWatcher::etag_of(board_.find(number));
}

// Whether the job has expired, and the job as which it was started again has not.
bool ApiHandler::is_only_a_pointer(uint32_t number) const {
  return !board_.jobs().contains(number) && board_.latest(number) != number;
}

pb::ApiResponse ApiHandler::describe_job(uint32_t number) {
  pb::ApiResponse response;
  if (const Sequence* sequence = sequences_.find(number)) {
    if (sequence->record().number() == 0) throw NotYetKnown("the sequence is being recorded");
    *response.mutable_job() = sequence->info(true);
    return response;
  }
  if (is_only_a_pointer(number)) {
    pb::JobInfo& info = *response.mutable_job();
    info.set_job(number);
    info.set_state(pb::JobInfo::CANCELLED);
    info.set_restarted_as(board_.latest(number));
    info.set_reason(Job::describe_restart(info.restarted_as()));
    return response;
  }
  const Job& job = board_.find_owner(number);
  if (is_a_pilot(number)) {
    *response.mutable_job() = job.pilot_info();
    return response;
  }
  *response.mutable_job() = board_.info(job, true);
  response.mutable_job()->set_etag(JobWatcher::etag_of(job));
  return response;
}

void ApiHandler::show_job(uint32_t number, const Reply& reply) {
  context_.election.confirm(
      reply.catching([this, number, reply] { reply.send(describe_job(number)); }));
}

void ApiHandler::show_farm(const pb::Caller& caller, const Reply& reply) {
  for (const auto& entry : library_.scenes()) {
    if (entry.second.awaits_reports()) throw NotYetKnown("the workers are listing their regions");
  }
  pb::ApiResponse response;
  *response.mutable_farm() = describe_farm();
  response.mutable_farm()->set_caller(caller.name());
  response.mutable_farm()->set_caller_is_artist(caller.role() == pb::Caller::ARTIST);
  reply.send(std::move(response));
}

void ApiHandler::show_workers(const Reply& reply) const {
  pb::ApiResponse response;
  *response.mutable_farm() = describe_workers();
  reply.send(std::move(response));
}

pb::FarmInfo ApiHandler::describe_workers() const {
  pb::FarmInfo farm;
  farm.set_leader(context_.options.name);
  farm.set_term(context_.election.term());
  for (size_t place = 0; place < membership_.size(); ++place) {
    const auto worker = static_cast<WorkerNumber>(place);
    if (!membership_[worker].record.forgotten()) *farm.add_workers() = membership_.info(worker);
  }
  return farm;
}

pb::FarmInfo ApiHandler::describe_farm() const {
  pb::FarmInfo farm = describe_workers();
  for (const auto& entry : library_.scenes()) *farm.add_scenes() = library_.info(entry.second);
  std::multimap<std::pair<uint32_t, int>, pb::JobInfo> listed;
  for (const auto& [number, job] : board_.jobs()) {
    if (job.record().sequence() == 0 && (!job.has_ended() || !job.record().transient()))
      listed.emplace(listing_order(job.record()), board_.info(job, false));
  }
  for (const auto& [number, sequence] : sequences_.all()) {
    if (sequence.record().number() != 0)
      listed.emplace(std::pair(sequence.record().place(), 0), sequence.info(false));
  }
  for (auto& entry : listed) *farm.add_jobs() = std::move(entry.second);
  farm.set_outputs(context_.farm.outputs());
  *farm.mutable_room() = board_.room();
  if (context_.store.exists()) {
    pb::StoreInfo& store = *farm.mutable_store();
    store.set_location(context_.farm.store());
    store.set_trouble(context_.store.trouble);
    store.set_blobs(context_.store.blobs());
    store.set_blob_bytes(context_.store.blob_bytes());
  }
  farm.set_backlog_thread_seconds(board_.backlog());
  farm.mutable_room()->set_record_bytes(context_.election.record_bytes());
  farm.mutable_room()->set_most_scenes(kMaxScenes + library_.count_past_scenes());
  return farm;
}

}  // namespace ferry

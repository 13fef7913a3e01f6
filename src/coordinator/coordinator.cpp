#include "coordinator/coordinator.h"

#include "coordinator/common/rounds.h"
#include "coordinator/invariants.h"
#include "coordinator/leader.h"
#include "coordinator/released/records.h"
#include "coordinator/released/version_bar.h"
#include "coordinator/stored/restorer.h"
#include "coordinator/stored/store_choice.h"
#include "protocol/link_metrics.h"
#include "protocol/stored/store_reader.h"
#include "protocol/stored/store_trial.h"

namespace ferry {

Coordinator::Coordinator(CoordinatorOptions options, Runtime& runtime, Transport& transport,
                         Metadata& metadata)
    : options_(std::move(options)),
      runtime_(runtime),
      metadata_(metadata),
      recent_(std::make_unique<RecentCopies>()) {
  store_ =
      std::make_unique<StoreTrial>(runtime, options_.open_store, StoreTrial::Role::kCoordinator);
  store_reader_ = std::make_unique<StoreReader>(
      runtime, store_->watched_link(), [this](const Address& address) {
        report_doubt(*endpoint_, endpoint_->transport().address(), address);
      });
  Endpoint::Handlers on_wire;
  on_wire.call_store = std::bind_front(&StoreReader::serve, store_reader_.get());
  on_wire.on_request = [this](const pb::Request& request, const Endpoint::Respond& respond) {
    if (request.has_read_backup()) return store_->serve(request.read_backup(), respond);
    if (request.has_read_copies()) return respond(recent_->answer(request.read_copies()));
    if (request.has_keep_copies()) {
      if (leader_) return respond(error_response("this coordinator leads"));
      recent_->keep(request.keep_copies());
      return respond({});
    }
    if (!leader_) return respond(error_response("this coordinator does not lead"));
    leader_->serve(request, respond);
  };
  on_wire.on_notice = [this](const pb::Envelope& notice) {
    if (!notice.has_heartbeat()) return;
    election_->hear_of_term(notice.heartbeat().term());
    if (!leader_) return hear_orphan(notice.from(), notice.heartbeat());
    if (leader_->is_outranked_by(notice.heartbeat())) return election_->resign();
    leader_->hear(notice.from(), notice.heartbeat());
  };
  on_wire.on_broken = [this](const Address& peer) {
    if (leader_) leader_->note_broken(peer);
  };
  endpoint_ = std::make_unique<Endpoint>(runtime, transport, std::move(on_wire));

  Rounds::Handlers on_rounds;
  on_rounds.on_roll = [this](const pb::GatewayAnswer& roll) {
    store_->open(roll.store(), roll.farm());
  };
  rounds_ = std::make_unique<Rounds>(*endpoint_, Rounds::Port::kNode, std::move(on_rounds));
  options_.on_leader = [this, tell = std::move(options_.on_leader)](const Address& leader) {
    rounds_->set_leader(leader);
    tell(leader);
  };

  Election::Handlers on_vote;
  on_vote.lacks_the_store = [this] { return !store_->trouble().empty(); };
  on_vote.examine = [this] {
    const std::set<Address> workers = rounds_->workers_in_touch();
    return Fitness{workers, rounds_->are_enough(workers.size()), store_->has_just_passed()};
  };
  on_vote.on_elected = [this](Election::Entries entries) {
    ++elections_won_;
    const std::unique_ptr<Gathering> gathering = std::move(gathering_);
    if (!gathering || election_->term() != term_of_gathering_) return lead(std::move(entries));
    for (Election::Writes& writes : take_back(*gathering, entries))
      election_->write(std::move(writes), [] {});
    lead(std::move(entries));
  };
  on_vote.on_deposed = [this] {
    leader_.reset();
    overlooked_.reset();
    restorer_.reset();
    pending_.turn_away_all("this coordinator no longer leads");
  };
  election_ =
      std::make_unique<Election>(options_, runtime, metadata, transport, std::move(on_vote));
  announce_store(options_, runtime, metadata);
  announce_outputs(options_, runtime, metadata);
}

Coordinator::~Coordinator() = default;

// A greeting travels as a plan would, so the worker's heartbeats show whether plans would arrive.
void Coordinator::hear_orphan(const Address& worker, const pb::Heartbeat& heartbeat) {
  const Transport& transport = endpoint_->transport();
  const bool is_reachable = std::ranges::count(heartbeat.greeted_by(), transport.address()) > 0;
  const Duration unled = election_->hear_orphan(worker, 1ms * heartbeat.unled_ms(), is_reachable);
  if (is_reachable || unled < kLeastSilence || transport.backlog(worker) > 0) return;
  pb::Envelope greeting;
  greeting.mutable_plan()->set_incarnation(heartbeat.worker().incarnation());
  greeting.mutable_plan()->mutable_padding()->resize(kPaddingBytes);
  endpoint_->notify(worker, std::move(greeting));
}

void Coordinator::lead(Election::Entries entries) {
  refuse_a_later_farm(entries, "this farm");
  if (entries.contains(Restorer::kKey)) {
    restorer_ = std::make_unique<Restorer>(runtime_, *election_, store_->watched_link(), entries);
    return;
  }
  const Election::Writes bar = released::extract_version_bar(entries);
  released::refuse_unreleased_records(entries);
  if (!bar.empty()) election_->write(bar, [] {});
  const auto start_over = [this](Gathering gathering) {
    for (const auto& entry : recent_->all()) gathering.add(entry.second);
    gathering_ = std::make_unique<Gathering>(std::move(gathering));
    term_of_gathering_ = election_->term() + 1;
    election_->start_over();
  };
  leader_ = std::make_unique<Leader>(options_, runtime_, *endpoint_, *election_, metadata_,
                                     store_->watched_link(), *recent_, entries, start_over);
  const std::string& present = leader_->store_location();
  if (!options_.store.empty() && options_.store != present) {
    overlooked_ = std::make_unique<OverlookedLeader>(options_.store, present, runtime_, metadata_,
                                                     *election_);
  }
}

void Coordinator::handle(pb::ApiRequest request, Reply::Answer answer) {
  if (request.has_coordinator()) return answer(describe_self());
  // Monitors ask every coordinator who leads, so that says nothing of where clients get to.
  if (!request.has_leader()) election_->hear_client();
  const Reply reply = pending_.add(
      [this, kind = request.request_case(), answer = std::move(answer)](pb::ApiResponse response) {
        ++answered_[{kind, response.status()}];
        if (response.status() == pb::ApiResponse::UNAVAILABLE &&
            election_->leader_url() != options_.url)
          response.set_leader_url(election_->leader_url());
        answer(std::move(response));
      });
  if (restorer_) return reply.try_again("a backup is being restored");
  if (!leader_) return reply.try_again("this coordinator does not lead");
  // Unknown fields could be of any size, and parts of a request are copied into etcd.
  request.DiscardUnknownFields();
  leader_->handle(request, reply);
}

void Coordinator::read_probe(std::function<void(std::string_view)> done) {
  store_->read_probe(std::move(done));
}

void Coordinator::check(Invariants& invariants) const {
  if (leader_) invariants.check(*leader_);
}

pb::ApiResponse Coordinator::describe_self() const {
  pb::ApiResponse response;
  pb::CoordinatorInfo& info = *response.mutable_coordinator();
  info.set_name(options_.name);
  info.set_kernel(options_.kernel);
  info.set_unix_seconds(runtime_.unix_seconds());
  info.set_term(election_->term());
  info.set_elections_won(elections_won_);
  info.set_store(options_.store);
  info.set_outputs(options_.outputs_location);
  info.set_copies(options_.copies);
  info.set_store_trouble(store_->trouble());
  if (const std::string trouble = rounds_->trouble(); !trouble.empty())
    info.add_port_troubles(trouble);
  *info.mutable_links() = link_metrics(endpoint_->transport());
  for (const auto& [outcome, count] : answered_) {
    const auto* request = pb::ApiRequest::descriptor()->FindFieldByNumber(outcome.first);
    pb::CoordinatorInfo::Answers& answers = *info.add_answers();
    answers.set_request(request != nullptr ? request->name() : "empty");
    answers.set_status(pb::ApiResponse::Status_Name(outcome.second));
    answers.set_count(count);
  }
  if (leader_) leader_->describe(info);
  return response;
}

}  // namespace ferry

#pragma once

#include "coordinator/api/api_handler.h"
#include "coordinator/api/backup_api.h"
#include "coordinator/api/gateway_api.h"
#include "coordinator/blobs/blob_gc.h"
#include "coordinator/blobs/stray_records.h"
#include "coordinator/recall/inheritance.h"
#include "coordinator/recall/other_keepers.h"
#include "coordinator/recall/record_copier.h"
#include "coordinator/recall/renewal.h"
#include "coordinator/scenes/rollback_detector.h"
#include "coordinator/scenes/scene_shelf.h"
#include "coordinator/sequences/outputs_choice.h"
#include "coordinator/stored/store_keeper.h"

namespace ferry {

// One term of leadership. The leader starts from what etcd holds and what the workers report. From
// then on it is a reconciliation loop: many times a second it compares how things are with how they
// should be. It never touches a ray, so the workers go on tracing while there is no leader.
class Leader {
 public:
  Leader(const CoordinatorOptions& options, Runtime& runtime, Endpoint& endpoint,
         Election& election, Metadata& metadata, StoreLink& store, RecentCopies& recent,
         const Election::Entries& entries, std::function<void(Gathering)> on_gathered);

  // Whether the worker follows another leader of this farm, whose term is no older than this one's.
  bool is_outranked_by(const pb::Heartbeat& heartbeat) const;
  void hear(const Address& from, const pb::Heartbeat& heartbeat);
  void note_broken(const Address& peer);
  void serve(const pb::Request& request, const Endpoint::Respond& respond);
  void handle(const pb::ApiRequest& request, const Reply& reply);
  void describe(pb::CoordinatorInfo& info) const;
  const std::string& store_location() const { return context_.farm.store(); }

 private:
  friend class Invariants;

  void load_jobs();
  bool is_of_another_farm(const pb::Heartbeat& heartbeat) const;
  // A plan that only says who sends it, and to which process.
  pb::Envelope bare_plan(const pb::WorkerRecord& worker) const;
  void turn_away(const Address& from, const pb::Heartbeat& heartbeat, const std::string& refusal);
  bool is_successor(const pb::Heartbeat& heartbeat) const;
  bool adopt_own_kernel();
  void take_reports(Membership::Member& member, const pb::Heartbeat& heartbeat);
  void take_packs(WorkerNumber worker, const pb::JobReport& report);
  void tell_job(JobId id, const std::function<void(Job&)>& tell);
  void forget_worker(WorkerNumber worker);
  void carry_out(const pb::ApiRequest& request, const Reply& reply);
  bool may_answer() const;
  bool may_take_orders() const;
  bool settle();
  void tick_later();
  void tick();
  void review_jobs();
  void review_arrears();
  void relieve_the_hindered();
  void review_jobs_soon();
  void review_storage();
  bool hang_up_on_the_lost();
  void send_urgent_plans(size_t first = 0);
  void send_plan(Membership::Member& member);

  LeaderContext context_;
  Membership membership_;
  Recall recall_;
  OtherKeepers other_keepers_;
  RecordCopier record_copier_{context_, membership_, recall_};
  BlobDirectory directory_;
  BlobGc blob_gc_;
  BlobCopier blob_copier_{context_, membership_, directory_};
  StrayRecords stray_records_;
  RollbackDetector rollbacks_;
  SceneLibrary library_;
  JobBoard board_;
  SequenceBoard sequences_;
  Revocations revocations_;
  Inheritance inheritance_;
  Renewal renewal_{context_, library_, board_, sequences_, revocations_};
  SceneShelf shelf_{context_, membership_, directory_, library_};
  PutCheck put_check_{context_, membership_};
  StoreKeeper store_keeper_;
  BackupCheck backup_check_{context_, membership_};
  BackupMaker backup_maker_;
  Takeover takeover_;
  Drainer drainer_;
  ApiHandler api_;
  BackupApi backups_{context_,      directory_,    library_, board_,
                     backup_maker_, backup_check_, takeover_};
  GatewayApi gateways_{context_, membership_, directory_, library_, board_, api_.bakes()};

  std::optional<OutputsChoice> outputs_choice_;  // It writes the farm's record, so it comes last.

  bool is_loaded_ = false;  // Heartbeats are ignored until all the jobs are loaded.
  // Until the workers have had time to report, it neither plans nor answers. Nor does it while it
  // waits for the keepers of what etcd has forgotten.
  bool settled_ = false;
  Instant arrears_due_;           // Clients wait until then, unless no job has arrears.
  std::string wait_for_keepers_;  // What clients are told meanwhile.
  bool farm_recorded_ = false;
  CoalescingTimer jobs_review_;
  Instant elected_at_;
  const uint64_t leadership_ = context_.runtime.random();
  Instant last_staffed_ = elected_at_;  // When a worker was last up.
  Instant last_upload_;
  // Each live worker's address and session.
  std::map<WorkerNumber, std::pair<Address, uint32_t>> in_touch_;
  uint64_t membership_revision_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry

#include "import/usd/stream.h"

#include "import/bounded_tasks.h"
#include "import/ies_file.h"
#include "import/usd/geometry.h"
#include "import/usd/light_shapes.h"
#include "import/usd/prototypes.h"
#include "import/usd/questions.h"
#include "import/usd/stubs.h"
#include "import/usd/volumes.h"
#include "shading/shot/shot_images.h"
#include "shading/shot/shot_json.h"
#include "shading/shot/stand_in_choice.h"

namespace ferry::usd {
namespace {

// A record of the kind "file" tells of one that was read, of a UDIM set, of a resolver's answer, or
// of one that is missing.
void note_source_file(const Json& file) {
  const std::filesystem::path path = file["path"].text();
  if (file["size"]) {
    FileVersions::note(path, {file["size"].integer(), file["written"].integer(),
                              file["inode"].integer(), file["changed"].integer()});
  } else if (file["ending"]) {
    FileVersions::note_family({path, file["ending"].text()});
  } else if (file["asset"]) {
    FileVersions::note_answer(file["asset"].text(), path);
  } else {
    FileVersions::note_missing(path);
  }
}

class StreamReader {
 public:
  // Half of the memory is for tessellating. The rest is for one record and the prototypes' lists.
  StreamReader(uint64_t memory, SceneSink& sink, Warnings& warnings,
               const std::shared_ptr<MemoExchange>& memos)
      : work_memory_(memory / 2),
        sink_(sink),
        warnings_(warnings),
        materials_(sink_),
        prototypes_(sink, memory / 6),
        memos_(memos),
        stubs_(memos, materials_.parts(), sink_, work_memory_),
        tasks_(kMostTasks) {}

  void take(const Record& record) {
    const std::string& kind = record.kind();
    if (kind == "material") {
      blaming(record.place(), [&] { materials_.add(record); });
    } else if (kind == "instance_table") {
      blaming(record.place(), [&] { materials_.add_instance_table(record, tables_); });
    } else if (kind == "mesh" || kind == "curves") {
      add_geometry(record);
    } else if (kind == "stub" && memos_) {
      stubs_.add(record, key_of(prototype_of(record)));
    } else if (kind == "volume") {
      tasks_.finish();
      prototypes_.add_volume(record, [&](AssetKey key) {
        return blaming(record.place(),
                       [&] { return pour_volume(record, key, work_memory_, sink_, warnings_); });
      });
    } else if (kind == "instances") {
      prototypes_.add_instances(record);
    } else if (kind == "asset") {
      add_to_asset(record);
    } else if (kind == "roster") {
      add_to_roster(record);
    } else if (kind == "glow") {
      roster_.add_glow_frame(record.fields()["frame"].number());
    } else if (kind == "file") {
      note_source_file(record.fields());
    } else if (kind == "warning") {
      warnings_.warn(record.place(), record.fields()["text"].text());
    } else if (kind == "unsupported") {
      add_unsupported(record);
    } else if (kind == "error") {
      tasks_.finish();
      throw BadInput("{}: {}", record.place(), record.fields()["text"].text());
    } else if (kind == "doubt") {
      if (memos_) memos_->doubt();
    } else if (!memos_ || !memos_->take(record)) {
      record.fields()["kind"].fail("\"{:.40}\" is not known", kind);
    }
  }

  ImportedShot finish(const Record& record) {
    if (memos_) memos_->store_memos();
    tasks_.finish();
    stubs_.finish();
    prototypes_.finish(warnings_);
    ImportedShot first = shot_in(record, record.fields());
    first.layers = {.assets = std::move(assets_), .instances = prototypes_.take_labels()};
    for (const Json& source : record.fields()["layers"].elements())
      first.layers.sources.push_back(source.text());
    for (const Json& pass : record.fields()["later_passes"].elements())
      first.later_passes.push_back(shot_in(record, pass));
    return first;
  }

 private:
  static constexpr size_t kMostTasks = 256;

  // `own` has what may differ from pass to pass.
  ImportedShot shot_in(const Record& record, const Json& own) {
    const Json fields = record.fields();
    ImportedShot imported{.shot = parse_shot(own["shot"].text(), record.place()),
                          .has_camera = own["has_camera"].boolean_or(false),
                          .emission_may_be_ornament = true,
                          .is_dark_on_purpose = own["is_dark_on_purpose"].boolean_or(false),
                          .is_animated = fields["is_animated"].boolean_or(false),
                          .roster = roster_,
                          .units = fields["units"].integer_or(0),
                          .units_read = fields["units_read"].integer_or(0)};
    if (!own["renames_a_deep_product"].boolean_or(false) ||
        warnings_.allows(Unsupported::kDeepImages, "")) {
      for (const Json& name : own["products"].elements()) imported.products.push_back(name.text());
    }
    blaming(record.place(),
            [&] { light_shapes_.give_to(imported.shot, own["light_shapes"], warnings_); });
    imported.shot.source_choices.assign(stand_ins_.begin(), stand_ins_.end());
    check_shot(imported.shot, record.place());
    for (const Json& layer : own["light_paths"].elements()) add_layer(layer, imported.shot);
    std::map<std::string, Json> files;
    for (const Json& file : fields["files"].elements()) files.emplace(file["name"].text(), file);
    for_each_image(imported.shot, [&](std::string& name, ShotFile kind) {
      if (!files.contains(name)) fields["files"].fail("lacks {:.80}", name);
      std::string& blob = stored_[{name, kind}];
      if (blob.empty()) blob = store(files.at(name), kind, record.place());
      name = blob;
    });
    return imported;
  }

  void add_unsupported(const Record& record) {
    const Json fields = record.fields();
    const std::string kind = fields["what"].text();
    const std::optional<Unsupported> what = find_unsupported(kind);
    if (!what) fields["what"].fail("\"{:.40}\" is not known", kind);
    const std::string text = fields["text"].text();
    const std::string name = fields["name"].text_or("");
    if (fields["is_only_in_fog"].boolean_or(false) && !warnings_.allows(*what, name)) {
      const bool is_of_a_light = *what == Unsupported::kLights;
      stand_ins_.insert(std::string(kFogChoice) + name + " " +
                        (is_of_a_light ? fields["place"].text() : ""));
    } else if (fields["is_unseen"].boolean_or(false) && !warnings_.allows(*what, name)) {
      warnings_.warn(record.place(), text + ", but only where no ray sees it");
      stand_ins_.insert(std::string(kStandInChoice) + kind);
    } else {
      warnings_.unsupported(*what, record.place(), text, name);
    }
  }

  // The record's place is an object.
  void add_to_asset(const Record& record) {
    const std::string object = record.fields()["place"].text();
    const std::string asset = record.fields()["asset"].text();
    if (asset == object) return assets_.names.add(asset);
    if (assets_.all.size() == Labels::kMost) {
      throw BadInput("{}: the Cryptomatte of assets can group only {} objects", record.place(),
                     Labels::kMost);
    }
    sink_.count_table(Labels::kBytesWhileBaking, record.place());
    assets_.add(name_key(object), asset);
  }

  void add_to_roster(const Record& record) {
    const Json fields = record.fields();
    for (const Json& name : fields["objects"].elements()) roster_.names.objects.add(name.text());
    for (const Json& name : fields["materials"].elements())
      roster_.names.materials.add(name.text());
    for (const Json& light : fields["lights"].elements())
      roster_.add_light({light.at(0).text(), light.at(1).text(), light.at(2).text()});
    for (const Vec3d corner : record.array<Vec3d>(fields["corners"])) roster_.add_reach(corner);
  }

  void add_layer(const Json& layer, Shot& shot) {
    Aovs aovs = shot.aovs;
    const std::string item = layer["item"].text();
    try {
      shot.aovs.add(item);
      check_layers(shot, "it is left out");
    } catch (const BadInput& error) {
      const bool is_a_primvar = layer["is_a_primvar"].boolean_or(false);
      warnings_.unsupported(
          is_a_primvar ? Unsupported::kOutputs : Unsupported::kLightPathExpressions,
          layer["place"].text(), error.what());
      shot.aovs = std::move(aovs);
    }
  }

  std::string store(const Json& file, ShotFile kind, const std::string& place) try {
    const IesScale scale =
        file["has_unit_mean"].boolean_or(false) ? IesScale::kUnitMean : IesScale::kCandelas;
    return blaming(place, [&] {
      return sink_.add_shot_image(
          kind == ShotFile::kIesProfile
              ? decode_ies(open_file(file), scale, file["angle_scale"].number_or(0))
              : read_sky(file));
    });
  } catch (const BadInput&) {
    if (!file["is_spare"].boolean_or(false)) throw;
    return "";  // Only dark lights have it.
  }

  // Records are tessellated side by side, as long as the sum of what they may need fits.
  void add_geometry(const Record& record) {
    Geometry geometry(record, *materials_.parts(), &tables_);
    Prototype* const prototype = prototype_of(record);
    if (!geometry.transform()) return;
    const uint64_t memory = min(geometry.memory(), work_memory_);
    if (promised_ + memory > work_memory_) tasks_.finish();
    promised_ += memory;
    std::optional<uint64_t> light_shape;
    if (const Json number = record.fields()["light_shape"]) light_shape = number.integer();
    tasks_.run([this, light_shape, geometry = std::move(geometry), prototype, memory,
                key = key_of(prototype)] {
      geometry.tessellate({memory, sink_.scratch()}, [&](Mesh mesh) {
        const Transform& transform = *geometry.transform();
        if (light_shape) light_shapes_.add(*light_shape, mesh, transform);
        if (prototype != nullptr && !is_black(mesh.material->parameters.emission) &&
            !mesh.material->network.facts().stores_emission)
          prototype->emits = true;
        sink_.add_mesh(tables_.tabulate(std::move(mesh)), transform, key, geometry.place());
      });
      promised_ -= memory;
    });
  }

  Prototype* prototype_of(const Record& geometry) {
    return prototypes_.receive_geometry(geometry, transform_in(geometry).translation);
  }
  static AssetKey key_of(const Prototype* prototype) {
    return prototype != nullptr ? prototype->key : 0;
  }

  const uint64_t work_memory_;
  std::atomic<uint64_t> promised_ = 0;  // The memory reserved for tasks that have not ended.
  UdimSink sink_;
  PrimvarTables tables_{sink_};
  Warnings& warnings_;
  Materials materials_;
  Prototypes prototypes_;
  const std::shared_ptr<MemoExchange> memos_;
  Stubs stubs_;
  LightShapes light_shapes_;
  Roster roster_;
  Labels assets_;
  std::set<std::string> stand_ins_;
  std::map<std::pair<std::string, ShotFile>, std::string> stored_;  // The blobs of lights' files.
  BoundedTasks tasks_;  // Last, so that its tasks end before what they use does.
};

}  // namespace

std::optional<ImportedShot> pour_stream(const ReadBytes& read_bytes, const std::string& file,
                                        uint64_t memory, SceneSink& sink, Warnings& warnings,
                                        const Reply& reply,
                                        const std::shared_ptr<MemoExchange>& memos) {
  StreamReader reader(memory, sink, warnings, memos);
  std::string exact_values;
  while (const std::optional<Record> record = Record::read(read_bytes, memory / 3, file)) {
    if (record->kind() == "shot") {
      ImportedShot shot = reader.finish(*record);
      shot.exact_values = std::move(exact_values);
      return shot;
    }
    if (record->kind() == "exact_values") {
      exact_values = record->fields()["text"].text();
    } else if (record->kind() == "question") {
      reply(memos ? memos->answer(record->fields()) : answer_to(record->fields()));
    } else {
      reader.take(*record);
    }
  }
  return std::nullopt;
}

}  // namespace ferry::usd

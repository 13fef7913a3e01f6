#include "import/pbrt/pbrt_importer.h"

#include "base/system/file.h"
#include "import/parse_number.h"
#include "import/pbrt/material_library.h"
#include "import/pbrt/media.h"
#include "import/pbrt/render_options.h"
#include "import/pbrt/transform_directive.h"
#include "import/pbrt/world_builder.h"
#include "shading/shot/up_axis.h"

namespace ferry::pbrt {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxIncludeDepth = 32;
constexpr size_t kMaxBlockDepth = 4096;

// A statement that is interpreted only if a shape uses it, and then only once.
template <typename Result>
struct Deferred {
  Statement statement;
  std::optional<Result> result;
};

struct MaterialName {
  std::string name;
  Place place;
};

// What the Attribute directive can give defaults to.
enum Target { kShape, kLight, kMaterial, kTexture, kMedium, kTargets };

struct GraphicsState {
  CurrentTransform to_world;
  ActiveTimes active;
  const WideSpace* color_space = nullptr;
  std::string inside_medium;
  std::string outside_medium;
  bool reversed = false;
  AssetKey prototype = 0;
  std::variant<std::monostate, MaterialName, std::shared_ptr<Deferred<Surface>>> material;
  std::shared_ptr<Deferred<Emitter>> area_light;
  std::array<std::shared_ptr<const Statement>, kTargets> defaults;
};

struct Block {
  std::string_view kind;  // "Attribute", "Transform" or "Object".
  Place place;
  GraphicsState outside;
};

// What turns statements into a scene.
struct Builders {
  Builders(const Context& context, Definitions& definitions)
      : textures(context, definitions),
        materials(context, definitions, textures),
        media(context),
        world(context) {}

  TextureLibrary textures;
  MaterialLibrary materials;
  Media media;
  WorldBuilder world;
};

// Holds a scene's text files to one version, though each is open only for a part of the import.
class TextFiles {
 public:
  InputStream open(const fs::path& path) {
    const auto [entry, is_new] = stamps_.try_emplace(path.native());
    if (is_new) entry->second = Stamp::of_file(path);
    return InputStream(path, entry->second);
  }
  bool has(const fs::path& path) const { return stamps_.contains(path.native()); }
  void require_unchanged() const {
    for (const auto& [path, stamp] : stamps_) stamp.require_unchanged(File::open(path));
  }

 private:
  std::map<std::string, Stamp> stamps_;
};

// Follows a scene's directives, and keeps the graphics state. Without builders, it only collects
// the definitions.
class Interpreter {
 public:
  Interpreter(const Context& context, TextFiles& files, Definitions& definitions,
              Builders* builders)
      : context_(context), files_(files), definitions_(definitions), builders_(builders) {}

  RenderOptions run(const fs::path& path) && {
    read_file(path, files_.open(path));
    if (!blocks_.empty()) {
      blocks_.back().place.fail("{0}Begin has no {0}End", blocks_.back().kind);
    }
    if (!in_world_) throw BadInput("{}: is cut short: it has no WorldBegin", path.string());
    return std::move(options_);
  }

 private:
  void read_file(const fs::path& path, InputStream input) {
    std::error_code ignored;
    open_files_.push_back(fs::weakly_canonical(path, ignored));
    Lexer lexer(std::move(input));
    while (lexer.kind() != Lexer::Kind::kEnd) {
      if (lexer.kind() != Lexer::Kind::kWord) lexer.expected("a directive");
      const std::string directive(lexer.text());
      const Place place = lexer.place();
      lexer.advance();
      if (!follow_transform(directive, place, lexer) && !follow_block(directive, place, lexer) &&
          !follow_world(directive, place, lexer) && !follow_option(directive, place, lexer)) {
        place.fail("unknown directive \"{}\"", printable(directive));
      }
    }
    open_files_.pop_back();
  }

  void include(const std::string& name, const Place& place) {
    const fs::path path = context_.resolve(name, place);
    if (!files_.has(path)) context_.count_entry(place, path.native().size() + sizeof(Stamp));
    InputStream input = place.blame([&] { return files_.open(path); });
    std::error_code ignored;
    if (std::ranges::count(open_files_, fs::weakly_canonical(path, ignored)) > 0) {
      place.fail("include loop: {} is already being read", path.string());
    }
    if (open_files_.size() == kMaxIncludeDepth) place.fail("includes are nested too deeply");
    read_file(path, std::move(input));
  }

  bool follow_transform(const std::string& directive, const Place& place, Lexer& lexer) {
    if (follow_transform_directive(directive, place, lexer, state_.active, state_.to_world))
      return true;
    if (directive == "CoordinateSystem") {
      const std::string name = lexer.take_string();
      if (coordinate_systems_.insert_or_assign(name, state_.to_world).second)
        context_.count_entry(place, name.size() + sizeof(CurrentTransform));
    } else if (directive == "CoordSysTransform") {
      const std::string name = lexer.take_string();
      if (!coordinate_systems_.contains(name)) {
        place.fail("the coordinate system \"{}\" is not defined", printable(name));
      }
      state_.to_world = coordinate_systems_[name];
    } else if (directive == "ActiveTransform") {
      const std::string_view time = lexer.text();
      if (time != "StartTime" && time != "EndTime" && time != "All") {
        lexer.expected("StartTime, EndTime or All");
      }
      state_.active = {time != "EndTime", time != "StartTime"};
      lexer.advance();
    } else if (directive == "TransformTimes") {
      options_.times.start = lexer.take_number();
      options_.times.end = lexer.take_number();
    } else if (directive == "ReverseOrientation") {
      state_.reversed = !state_.reversed;
    } else {
      return false;
    }
    return true;
  }

  bool follow_block(const std::string& directive, const Place& place, Lexer& lexer) {
    if (directive == "AttributeBegin") {
      begin_block("Attribute", place);
    } else if (directive == "AttributeEnd") {
      state_ = end_block("Attribute", place);
    } else if (directive == "TransformBegin") {
      begin_block("Transform", place);
    } else if (directive == "TransformEnd") {
      state_.to_world = end_block("Transform", place).to_world;
    } else if (directive == "ObjectBegin") {
      const std::string name = lexer.take_string();
      if (state_.prototype != 0) place.fail("objects cannot be nested");
      begin_block("Object", place);
      if (builders_) state_.prototype = builders_->world.define_object(name, place);
    } else if (directive == "ObjectEnd") {
      state_ = end_block("Object", place);
    } else if (directive == "WorldBegin") {
      if (in_world_) place.fail("there is already a WorldBegin");
      in_world_ = true;
      state_.to_world = coordinate_systems_["world"] = {};
      state_.active = {};
      if (builders_ && follows_media() && !cameras_medium_.empty() &&
          !builders_->media.fill_world(cameras_medium_))
        report_medium(options_.camera->place());
    } else if (directive == "Include") {
      include(lexer.take_string(), place);
    } else if (directive == "Import") {
      const GraphicsState outside = state_;
      include(lexer.take_string(), place);
      state_ = outside;
    } else {
      return directive == "WorldEnd";  // Left over from pbrt-v3, and harmless.
    }
    return true;
  }

  void begin_block(std::string_view kind, const Place& place) {
    if (blocks_.size() == kMaxBlockDepth) place.fail("blocks are nested too deeply");
    blocks_.push_back({kind, place, state_});
  }

  GraphicsState end_block(std::string_view kind, const Place& place) {
    if (blocks_.empty()) place.fail("{0}End has no {0}Begin", kind);
    Block block = std::move(blocks_.back());
    blocks_.pop_back();
    if (block.kind != kind) {
      place.fail("{}End does not match the {}Begin at {}", kind, block.kind, block.place.text());
    }
    return std::move(block.outside);
  }

  bool follow_world(const std::string& directive, const Place& place, Lexer& lexer) {
    const auto read = [&](Target target, ShapeArrays* arrays = nullptr) {
      Statement statement(directive, lexer.take_string(), place, lexer, arrays);
      statement.set_color_space(state_.color_space);
      if (state_.defaults[target]) statement.inherit(*state_.defaults[target]);
      if (!in_world_) place.fail("{} must come after WorldBegin", directive);
      return statement;
    };
    if (directive == "Shape") {
      ShapeArrays arrays(context_.scratch);
      Statement shape = read(kShape, &arrays);
      if (builders_) fill_with_medium(shape, arrays);
      if (builders_) builders_->world.add_shape(shape, std::move(arrays), setting_for(shape));
    } else if (directive == "ObjectInstance") {
      const std::string name = lexer.take_string();
      if (state_.prototype != 0) place.fail("an object cannot hold an instance of another");
      if (builders_) builders_->world.add_instance(name, motion(), place);
    } else if (directive == "Material") {
      state_.material = std::make_shared<Deferred<Surface>>(Deferred<Surface>{read(kMaterial)});
    } else if (directive == "NamedMaterial") {
      state_.material = MaterialName{lexer.take_string(), place};
    } else if (directive == "MakeNamedMaterial") {
      define_material(read(kMaterial));
    } else if (directive == "Texture") {
      const std::string name = lexer.take_string();
      const Definitions::Kind kind = take_texture_kind(lexer);
      definitions_.define(definition_count_++, kind, name, read(kTexture));
    } else if (directive == "LightSource") {
      Statement light = read(kLight);
      const TransformKeys to_world = motion();
      if (builders_)
        builders_->world.add_light(make_light(light, to_world.keys()[0], context_), to_world,
                                   place);
    } else if (directive == "AreaLightSource") {
      state_.area_light = std::make_shared<Deferred<Emitter>>(Deferred<Emitter>{read(kLight)});
    } else if (directive == "Attribute") {
      add_defaults(Statement(directive, lexer.take_string(), place, lexer));
    } else {
      return false;
    }
    return true;
  }

  static Definitions::Kind take_texture_kind(Lexer& lexer) {
    const std::string_view kind = lexer.text();
    if (kind != "float" && kind != "spectrum" && kind != "color") {
      lexer.expected("\"float\" or \"spectrum\"");
    }
    return lexer.take_string() == "float" ? Definitions::Kind::kFloatTexture
                                          : Definitions::Kind::kSpectrumTexture;
  }

  void define_material(Statement statement) {
    const std::string name = statement.type();
    if (!statement.find("type")) statement.place().fail("the material needs a \"string type\"");
    statement.rename("Material", statement.string("type"));
    definitions_.define(definition_count_++, Definitions::Kind::kMaterial, name,
                        std::move(statement));
  }

  void add_defaults(Statement statement) {
    constexpr std::string_view kNames[kTargets] = {"shape", "light", "material", "texture",
                                                   "medium"};
    const auto target = std::ranges::find(kNames, statement.type()) - kNames;
    if (target == kTargets) {
      statement.place().fail("unknown attribute target \"{}\"", printable(statement.type()));
    }
    statement.set_color_space(state_.color_space);
    if (state_.defaults[target]) statement.inherit(*state_.defaults[target]);
    state_.defaults[target] = std::make_shared<Statement>(std::move(statement));
  }

  ShapeSetting setting_for(Statement& shape) {
    const TransformKeys to_world = motion();
    ShapeSetting setting{shape.place(), to_world.keys()[0], state_.reversed, state_.prototype};
    setting.motion = to_world;
    if (const auto* named = std::get_if<MaterialName>(&state_.material)) {
      setting.surface = builders_->materials.named(named->name, named->place);
    } else if (const auto* own =
                   std::get_if<std::shared_ptr<Deferred<Surface>>>(&state_.material)) {
      Deferred<Surface>& material = **own;
      if (!material.result) material.result = builders_->materials.build(material.statement);
      setting.surface = *material.result;
    }
    setting.surface.coverage =
        multiply(TextureUse::kCoverage, setting.surface.coverage,
                 builders_->textures.get(shape, "alpha", TextureUse::kCoverage, 1));
    if (shape.type() == "plymesh") {
      if (const auto height =
              builders_->textures.find(shape, "displacement", TextureUse::kNumber)) {
        setting.displacement = read_displacement(shape, *height, state_.to_world.start);
      }
    }
    if (Deferred<Emitter>* light = state_.area_light.get()) {
      if (!light->result) {
        light->result = make_emitter(light->statement, builders_->textures, context_);
      }
      setting.emitter = &*light->result;
    }
    return setting;
  }

  bool follow_option(const std::string& directive, const Place& place, Lexer& lexer) {
    const auto read = [&] {
      if (in_world_) place.fail("{} must come before WorldBegin", directive);
      return Statement(directive, lexer.take_string(), place, lexer);
    };
    if (directive == "Camera") {
      options_.camera = read();
      const std::optional<Transform> to_world = state_.to_world.start.inverse();
      if (!to_world) place.fail("the camera's transform is singular");
      options_.times.shutter_open = options_.camera->number("shutteropen", 0);
      options_.times.shutter_close = options_.camera->number("shutterclose", 1);
      options_.camera_to_world = coordinate_systems_["camera"] = {
          *to_world, state_.to_world.end.inverse().value_or(*to_world)};
      options_.look_at_up = to_world->vector(state_.to_world.look_at_up);
      cameras_medium_ = state_.outside_medium;
    } else if (directive == "Film") {
      options_.film = read();
    } else if (directive == "PixelFilter") {
      options_.filter = read();
    } else if (directive == "Sampler") {
      options_.sampler = read();
    } else if (directive == "Integrator") {
      options_.integrator = read();
    } else if (directive == "Accelerator") {
      read();
    } else if (directive == "Option") {
      follow_global_option(place, lexer);
    } else if (directive == "ColorSpace") {
      state_.color_space = find_color_space(lexer.take_string(), place);
    } else if (directive == "MakeNamedMedium") {
      Statement medium(directive, lexer.take_string(), place, lexer);
      medium.set_color_space(state_.color_space);
      if (state_.defaults[kMedium]) medium.inherit(*state_.defaults[kMedium]);
      if (builders_) builders_->media.define(std::move(medium), state_.to_world.start);
    } else if (directive == "MediumInterface") {
      state_.inside_medium = state_.outside_medium = lexer.take_string();
      if (lexer.kind() == Lexer::Kind::kString) state_.outside_medium = lexer.take_string();
    } else {
      return false;
    }
    return true;
  }

  static const WideSpace* find_color_space(const std::string& name, const Place& place) {
    if (name == "srgb") return nullptr;
    const auto found = std::ranges::find(kWideSpaces, name, &WideSpace::name);
    if (found == kWideSpaces.end()) place.fail("unknown colour space \"{}\"", printable(name));
    return &*found;
  }

  TransformKeys motion() {
    TransformKeys keys = state_.to_world.over(options_.times);
    options_.has_motion = options_.has_motion || keys.moves();
    return keys;
  }

  // pbrt itself ignores media under the integrators that have no volume scattering.
  bool follows_media() const {
    const std::string& integrator = options_.integrator.type();
    return integrator != "path" && integrator != "simplepath";
  }

  void fill_with_medium(Statement& shape, const ShapeArrays& arrays) const {
    if (state_.inside_medium == state_.outside_medium || !follows_media()) return;
    const auto& [start, end, look_at_up] = state_.to_world;
    const bool may_fill =
        state_.outside_medium.empty() && state_.prototype == 0 && start.linear == end.linear &&
        start.translation == end.translation &&
        (arrays.mesh.triangles.size() == 0 || arrays.highest_index < arrays.mesh.positions.size());
    if (!may_fill || !builders_->media.fill_shape(state_.inside_medium, shape, arrays.mesh,
                                                  state_.to_world.start))
      report_medium(shape.place());
  }

  void report_medium(const Place& place) const {
    context_.unsupported(Unsupported::kVolumes, place, "its participating medium is left out");
  }

  void follow_global_option(const Place& place, Lexer& lexer) {
    const std::string name = lexer.take_string();
    const bool bracketed = lexer.kind() == Lexer::Kind::kOpen;
    if (bracketed) lexer.advance();
    if (lexer.kind() == Lexer::Kind::kEnd) lexer.expected("a value");
    if (const auto seed = parse_number<int32_t>(lexer.text()); seed && name.ends_with("seed")) {
      options_.seed = *seed;
    } else if (name.ends_with("forcediffuse") && lexer.text() == "true") {
      context_.unsupported(Unsupported::kMaterials, place, "Option \"forcediffuse\" is ignored");
    } else if (name.ends_with("disablepixeljitter") && lexer.text() == "true") {
      context_.unsupported(Unsupported::kOutputs, place,
                           "Option \"disablepixeljitter\" is ignored");
    } else {
      context_.warn(place, fmt::format("Option \"{}\" is ignored", printable(name)));
    }
    lexer.advance();
    if (bracketed && lexer.kind() == Lexer::Kind::kClose) lexer.advance();
  }

  const Context& context_;
  TextFiles& files_;
  Definitions& definitions_;
  Builders* builders_;
  RenderOptions options_;
  GraphicsState state_;
  std::vector<Block> blocks_;
  std::vector<fs::path> open_files_;
  std::map<std::string, CurrentTransform> coordinate_systems_;
  uint64_t definition_count_ = 0;
  bool in_world_ = false;
  std::string cameras_medium_;
};

}  // namespace
}  // namespace ferry::pbrt

namespace ferry {

ImportedShot import_pbrt(const std::filesystem::path& path, SceneSink& sink, Warnings& warnings,
                         const ImportOptions&) {
  UdimSink tiled(sink);
  const pbrt::Context context{path.parent_path(), sink.scratch(), tiled, warnings};
  pbrt::TextFiles files;
  pbrt::Definitions definitions(
      context, [&] { pbrt::Interpreter(context, files, definitions, nullptr).run(path); });
  pbrt::Builders builders(context, definitions);
  ImportedShot imported =
      pbrt::Interpreter(context, files, definitions, &builders).run(path).to_shot(context);
  imported.shot.lights = builders.world.finish();
  for (Light& light : imported.shot.lights) {
    if (auto* spot = std::get_if<SpotLight>(&light.source))
      spot->up = zenith_of(up_axis_of(imported.shot));
  }
  imported.nests_glass = false;  // An `eta` is the ratio at its surface.
  files.require_unchanged();
  return imported;
}

}  // namespace ferry

// openapi DESCRIPTORS OUTPUT: describes the HTTP API from the table of routes, and from the
// messages and comments of api.proto, which protoc has put in DESCRIPTORS.
//
// It keeps to what OpenAPI 3.1 has in common with 3.0, the latest whose schema Debian has.

#include <fmt/format.h>
#include <google/protobuf/descriptor.pb.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "base/error.h"
#include "base/system/file.h"
#include "protocol/api/http_api.h"

namespace ferry {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::DescriptorPool;
using google::protobuf::EnumDescriptor;
using google::protobuf::FieldDescriptor;
using Json = nlohmann::ordered_json;
using Status = pb::ApiResponse;

constexpr const char* kPreamble = R"({
  "openapi": "3.1.0",
  "info": {
    "title": "Ferry",
    "description": "Every request may be repeated. api.md says how to find the leader, and how the routes are used together. `./run openapi` makes this file."
  },
  "servers": [
    {"url": "https://{coordinator}", "description": "Any in a farm file's `coordinators`. Without secrets, it is http.",
     "variables": {"coordinator": {"default": "127.0.0.1:7480"}}}
  ],
  "security": [{"token": []}, {"browser": []}, {}],
  "paths": {},
  "components": {
    "securitySchemes": {
      "token": {"type": "http", "scheme": "bearer", "description": "A farm file's `token`. A farm without secrets needs none."},
      "browser": {"type": "http", "scheme": "basic", "description": "Any name, with the token as the password."}
    }
  }
})";

struct Comments {
  template <typename Declaration>
  explicit Comments(const Declaration& declaration) {
    google::protobuf::SourceLocation place;
    declaration.GetSourceLocation(&place);
    above = on_one_line(place.leading_comments);
    beside = on_one_line(place.trailing_comments);
  }

  static std::string on_one_line(const std::string& text) {
    const std::string joined = std::regex_replace(text, std::regex(R"(\s+)"), " ");
    return std::regex_replace(joined, std::regex("^ | $"), "");
  }

  std::string both() const { return on_one_line(above + " " + beside); }

  std::string above;
  std::string beside;
};

Json described(Json object, const std::string& description) {
  if (!description.empty()) object["description"] = description;
  return object;
}

Json reference(std::string_view section, std::string_view name) {
  return {{"$ref", fmt::format("#/components/{}/{}", section, name)}};
}

const char* who_may(Access access) {
  switch (access) {
    case Access::kAnyToken: return "Any token may.";
    case Access::kArtist: return "An artist or an operator may.";
    case Access::kOwnJob: return "The job's own artist or an operator may.";
    case Access::kOwnSceneName: return "An operator may, or an artist, whose NAME is ARTIST/NAME.";
    case Access::kOperator: break;
  }
  return "Only an operator may.";
}

bool is_in_path(const Route& route, const FieldDescriptor& field) {
  return route.path.find('{' + field.name() + '}') != std::string_view::npos;
}

// It errs on the side of yes.
bool can_meet(const Descriptor& request, Status::Status status) {
  const auto has = [&](const char* field) { return request.FindFieldByName(field) != nullptr; };
  switch (status) {
    case Status::OK: return false;
    case Status::CONFLICT: return has("version");
    case Status::NOT_FOUND: return has("job") || has("scene") || has("worker");
    case Status::REFUSED_FOR_NOW: return request.field_count() > 0;
    default: return true;
  }
}

class Document {
 public:
  explicit Document(const DescriptorPool& pool)
      : request_(*pool.FindMessageTypeByName(pb::ApiRequest::descriptor()->full_name())),
        response_(*pool.FindMessageTypeByName(pb::ApiResponse::descriptor()->full_name())) {
    json_["info"]["version"] = FERRY_VERSION;
    for (const Route& route : all_routes()) add_route(route);
    add_page("/", "page", "text/html", "The farm, for a browser.");
    add_page("/metrics", "metrics", "text/plain", "For Prometheus; see monitoring.md.");
    json_["components"]["responses"] = refusals_;
    json_["components"]["schemas"] = schemas_;
  }

  std::string text() const { return json_.dump(2) + "\n"; }

 private:
  void add_route(const Route& route) {
    const FieldDescriptor& field = *request_.FindFieldByNumber(route.request);
    const Descriptor& request = *field.message_type();
    const Comments comments(field);
    if (comments.above.empty())
      throw BadInput("api.proto: say in a line above ApiRequest.{} what it does", field.name());
    Json operation = {{"operationId", field.name()},
                      {"summary", comments.above},
                      {"description", Comments::on_one_line(Comments(request).both() + " " +
                                                            who_may(route.access))}};
    add_inputs(route, request, operation);

    const FieldDescriptor* part = response_.FindFieldByNumber(route.answer_field);
    const Descriptor& answer = part != nullptr ? *part->message_type() : response_;
    const bool has_parts = part == nullptr && !comments.beside.empty();
    operation["responses"][std::to_string(kHttpOk)] = {
        {"description", answer.name() + (has_parts ? " with " + comments.beside : "") + "."},
        {"content", content(answer)}};
    const EnumDescriptor& statuses = *response_.FindEnumTypeByName("Status");
    for (int i = 0; i < statuses.value_count(); ++i) {
      const auto status = static_cast<Status::Status>(statuses.value(i)->number());
      if (can_meet(request, status)) add_refusal(status, operation);
    }
    json_["paths"][std::string(route.path)][route.method == "GET" ? "get" : "post"] = operation;
  }

  void add_inputs(const Route& route, const Descriptor& request, Json& operation) {
    for (int i = 0; i < request.field_count(); ++i) {
      const FieldDescriptor& field = *request.field(i);
      const bool in_path = is_in_path(route, field);
      if (!in_path && route.method == "POST") {
        operation["requestBody"] = {
            {"description", fmt::format("At most {} bytes.", route.max_body_bytes)},
            {"content", content(request)}};
        continue;
      }
      Json parameter = {{"name", field.name()},
                        {"in", in_path ? "path" : "query"},
                        {"required", in_path},
                        {"schema", schema(field)}};
      if (field.is_repeated()) parameter["explode"] = false;
      operation["parameters"].push_back(described(parameter, Comments(field).both()));
    }
  }

  void add_refusal(Status::Status status, Json& operation) {
    const std::string& name = Status::Status_Name(status);
    const int code = encode_refusal(api_refusal(status, ""), Encoding::kProtobuf).status;
    operation["responses"][std::to_string(code)] = reference("responses", name);
    Json& refusal = refusals_[name];
    refusal = {{"description", Comments(*response_.FindEnumValueByName(name)).both()},
               {"content", content(response_)}};
    if (status == Status::REFUSED_FOR_NOW) {
      refusal["headers"]["Retry-After"] = {{"description", "In seconds, if the farm can tell."},
                                           {"schema", {{"type", "integer"}}}};
    }
  }

  void add_page(const char* path, const char* name, const char* type, const char* summary) {
    Json& operation = json_["paths"][path]["get"];
    operation = {
        {"operationId", name}, {"summary", summary}, {"description", who_may(Access::kAnyToken)}};
    operation["responses"][std::to_string(kHttpOk)] = {{"description", "Text."},
                                                       {"content", {{type, Json::object()}}}};
    add_refusal(Status::UNAUTHENTICATED, operation);
    add_refusal(Status::FORBIDDEN, operation);
  }

  Json content(const Descriptor& message) {
    return {{media_type(Encoding::kJson), {{"schema", schema(message)}}},
            {kProtobufMediaType, Json::object()}};
  }

  Json schema(const Descriptor& message) {
    const std::string name = message.full_name().substr(message.file()->package().size() + 1);
    const auto [entry, is_new] = schemas_.try_emplace(name);
    if (is_new) {
      entry->second = described({{"type", "object"}}, Comments(message).both());
      for (int i = 0; i < message.field_count(); ++i) {
        const FieldDescriptor& field = *message.field(i);
        entry->second["properties"][field.name()] = described(schema(field), meaning(field));
      }
    }
    return reference("schemas", name);
  }

  static std::string meaning(const FieldDescriptor& field) {
    std::string text = Comments(field).both();
    const EnumDescriptor* choices = field.enum_type();
    for (int i = 0; choices != nullptr && i < choices->value_count(); ++i) {
      const std::string comment = Comments(*choices->value(i)).both();
      if (!comment.empty()) text += fmt::format(" {}: {}", choices->value(i)->name(), comment);
    }
    return Comments::on_one_line(text);
  }

  Json schema(const FieldDescriptor& field) {
    if (field.is_map())
      return {{"type", "object"}, {"additionalProperties", item(*field.message_type()->field(1))}};
    return field.is_repeated() ? Json{{"type", "array"}, {"items", item(field)}} : item(field);
  }

  // As protobuf's mapping to JSON has it.
  Json item(const FieldDescriptor& field) {
    if (field.type() == FieldDescriptor::TYPE_BYTES)
      return {{"type", "string"}, {"format", "byte"}};
    const auto formatted = [&](const char* type) {
      return Json{{"type", type}, {"format", field.cpp_type_name()}};
    };
    switch (field.cpp_type()) {
      case FieldDescriptor::CPPTYPE_INT32:
      case FieldDescriptor::CPPTYPE_UINT32: return formatted("integer");
      case FieldDescriptor::CPPTYPE_INT64:
      case FieldDescriptor::CPPTYPE_UINT64: return formatted("string");
      case FieldDescriptor::CPPTYPE_FLOAT:
      case FieldDescriptor::CPPTYPE_DOUBLE: return formatted("number");
      case FieldDescriptor::CPPTYPE_BOOL: return {{"type", "boolean"}};
      case FieldDescriptor::CPPTYPE_STRING: return {{"type", "string"}};
      case FieldDescriptor::CPPTYPE_MESSAGE: return schema(*field.message_type());
      case FieldDescriptor::CPPTYPE_ENUM: break;
    }
    Json choice = {{"type", "string"}};
    for (int i = 0; i < field.enum_type()->value_count(); ++i)
      choice["enum"].push_back(field.enum_type()->value(i)->name());
    return choice;
  }

  const Descriptor& request_;
  const Descriptor& response_;
  Json json_ = Json::parse(kPreamble);
  std::map<std::string, Json> refusals_;
  std::map<std::string, Json> schemas_;
};

void write_document(const char* descriptors, const char* output) {
  google::protobuf::FileDescriptorSet files;
  if (!files.ParseFromString(std::string(text_of(read_file(descriptors)))))
    throw BadInput("{}: is not a set of descriptors", descriptors);
  DescriptorPool pool;
  for (const auto& file : files.file()) pool.BuildFile(file);
  write_file_atomically(output, bytes_of(Document(pool).text()));
}

}  // namespace
}  // namespace ferry

int main(int argc, char** argv) try {
  if (argc != 3) throw ferry::BadInput("usage: openapi DESCRIPTORS OUTPUT");
  ferry::write_document(argv[1], argv[2]);
} catch (const std::exception& error) {
  fmt::print(stderr, "openapi: {}\n", error.what());
  return 1;
}

package rest

import (
	"encoding"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol"
)

type object = map[string]any

// buildOpenAPI describes routes. A test keeps docs/openapi.json equal to it, and checks real replies against that file.
func buildOpenAPI() object {
	paths := map[string]object{}
	for _, r := range routes {
		if paths[r.path] == nil {
			paths[r.path] = object{}
		}
		paths[r.path][strings.ToLower(r.method)] = r.describeOperation()
	}
	return object{
		"openapi": "3.0.3", "info": object{"title": "Kiwara REST bridge", "version": "1"}, "paths": paths,
		"security": []object{{"token": []string{}}},
		"components": object{
			"securitySchemes": object{"token": object{"type": "http", "scheme": "bearer"}},
			"responses":       object{"Error": describeContent("The request failed", formatJSON, describeType(reflect.TypeFor[errorReply]()))},
		},
	}
}

func (r *route) describeOperation() object {
	responses := object{"200": r.describeReply(), "default": object{"$ref": "#/components/responses/Error"}}
	operation := object{"operationId": r.name, "summary": r.summary, "responses": responses}
	fields := trading.ListFields(r.requestType)
	if r.format != formatEvents {
		fields = slices.Concat(fields, trading.ListFields(reflect.TypeFor[commonFields]()))
	}
	parameters := []object{}
	var bodyFields []trading.Field
	for _, field := range fields {
		switch {
		case field.Key == r.getPathParameter():
			parameters = append(parameters, object{"name": field.Key, "in": "path", "required": true, "schema": describeField(field)})
		case r.method == "GET" || r.method == "DELETE":
			parameters = append(parameters, object{"name": field.Key, "in": "query", "schema": describeField(field)})
		default:
			bodyFields = append(bodyFields, field)
		}
	}
	if r.idempotency == idempotentByKey {
		parameters = append(parameters, object{"name": idempotencyHeader, "in": "header", "schema": object{"type": "string"}})
	}
	operation["parameters"] = parameters
	if bodyFields != nil {
		operation["requestBody"] = describeContent("The request's fields", formatJSON, describeObject(bodyFields))
	}
	return operation
}

func (r *route) describeReply() object {
	var rows []object
	for _, rowType := range r.rowTypes {
		rows = append(rows, describeType(rowType))
	}
	switch r.format {
	case formatEvents:
		return describeContent("The schema is that of each event's data. An event named error has an Error, and ends the stream",
			r.format, object{"type": "array", "items": object{"anyOf": rows}})
	case formatLines:
		return describeContent("The schema is that of each line", r.format, rows[0])
	default:
		return describeContent("The settled result", r.format, rows[0])
	}
}

func describeContent(description string, format replyFormat, schema object) object {
	return object{"description": description, "content": object{string(format): object{"schema": schema}}}
}

func describeField(field trading.Field) object {
	schema := describeType(field.Type)
	if field.IsQuoted {
		schema["type"] = "string"
	}
	if field.Type.Kind() == reflect.Pointer && !field.IsOptional {
		schema["nullable"] = true
	}
	return schema
}

func describeType(t reflect.Type) object {
	switch kind := t.Kind(); {
	case kind == reflect.Pointer:
		return describeType(t.Elem())
	case t == reflect.TypeFor[bundle]():
		return describeBundle()
	case kind == reflect.String, t == reflect.TypeFor[time.Duration](), reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return object{"type": "string"}
	case kind == reflect.Bool:
		return object{"type": "boolean"}
	case kind == reflect.Slice:
		return object{"type": "array", "items": describeType(t.Elem())}
	case kind == reflect.Struct:
		return describeObject(trading.ListFields(t))
	default:
		return object{"type": "integer"}
	}
}

func describeObject(fields []trading.Field) object {
	properties := object{}
	var required []string
	for _, field := range fields {
		properties[field.Key] = describeField(field)
		if !field.IsOptional {
			required = append(required, field.Key)
		}
	}
	schema := object{"type": "object", "properties": properties}
	if required != nil {
		schema["required"] = required
	}
	return schema
}

func describeBundle() object {
	var variants []object
	kindField := trading.Field{Key: operationKey, StructField: reflect.StructField{Type: reflect.TypeFor[string]()}}
	for _, kind := range slices.Sorted(maps.Keys(bundledTypes)) {
		variant := describeObject(append([]trading.Field{kindField}, trading.ListFields(bundledTypes[kind])...))
		variant["properties"].(object)[operationKey].(object)["enum"] = []string{kind}
		variants = append(variants, variant)
	}
	return object{"type": "array", "minItems": 1, "maxItems": protocol.MaxBodyOperations, "items": object{"oneOf": variants}}
}

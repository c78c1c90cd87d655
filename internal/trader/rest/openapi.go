package rest

import (
	"slices"
	"strings"
)

type object = map[string]any

// The fields that are not strings.
var (
	integerFields = strings.Fields("account counterparty issuer_account batch opened_batch since_batch last_batch after_batch limit decimals fee_ppm fee_from_batch band_ppm")
	booleanFields = strings.Fields("one_batch halted delisted full")
)

func getFieldType(name string) string {
	if slices.Contains(integerFields, name) {
		return "integer"
	} else if slices.Contains(booleanFields, name) {
		return "boolean"
	}
	return "string"
}

// buildOpenAPI describes routes. A test keeps docs/openapi.json equal to it.
func buildOpenAPI() object {
	paths := map[string]object{eventsPath: {"get": object{
		"summary":    "Stream order events, fills, movements and balance changes, as one array per batch",
		"parameters": []object{describeParameter("after_batch", "query")},
		"responses":  describeResponses("text/event-stream", object{"type": "string"}),
	}}}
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
			"responses":       object{"Error": describeContent("The request failed", replyObject.getContentType(), describeColumns("code message handle"))},
		},
	}
}

func (r *route) describeOperation() object {
	schema := describeColumns(r.columns)
	if r.reply == replyArray {
		schema = object{"type": "array", "items": schema}
	}
	operation := object{"summary": r.summary, "responses": describeResponses(r.reply.getContentType(), schema)}
	parameters, properties := []object{}, object{}
	for _, name := range slices.Concat(r.listRequiredFields(), r.listFlags()) {
		switch {
		case strings.Contains(r.path, "{"+name+"}"):
			parameters = append(parameters, describeParameter(name, "path"))
		case r.method == "GET" || r.method == "DELETE":
			parameters = append(parameters, describeParameter(name, "query"))
		default:
			properties[name] = object{"type": getFieldType(name)}
		}
	}
	if operation["parameters"] = parameters; len(properties) > 0 {
		body := object{"type": "object", "properties": properties, "additionalProperties": false}
		if required := slices.DeleteFunc(r.listRequiredFields(), func(name string) bool { return properties[name] == nil }); len(required) > 0 {
			body["required"] = required
		}
		operation["requestBody"] = describeContent("The command's fields", replyObject.getContentType(), body)
	}
	return operation
}

func describeParameter(name, location string) object {
	return object{"name": name, "in": location, "required": location == "path", "schema": object{"type": getFieldType(name)}}
}

func describeColumns(columns string) object {
	properties := object{}
	for name := range strings.FieldsSeq(columns) {
		properties[name] = object{"type": getFieldType(name), "nullable": true}
	}
	return object{"type": "object", "properties": properties}
}

func describeContent(description, contentType string, schema object) object {
	return object{"description": description, "content": object{contentType: object{"schema": schema}}}
}

func describeResponses(contentType string, schema object) object {
	return object{"200": describeContent("The settled result", contentType, schema), "default": object{"$ref": "#/components/responses/Error"}}
}
